# A node's death filled the log of a client with TLS

**Found by** the check of [210](210-independent-check-of-the-partitioned-core.md), run by a model, which saw 2,322 tracebacks and did not trace them.

**How it shows.** With uvloop 0.24, 200 calls to a node that had just died logged 195 warnings. A run of 100 clients through six kills also gave one traceback,
"the handler is closed", from inside uvloop's TLS layer. No report or call was lost.

**Cause.** A failed write closes the socket at once, but the TLS transport says that it is closing only in a later turn of the loop. It logs every write until then.

**Fix.** With TLS, the first frame of a turn goes at once, and the others share one write. uvloop can still log once for a connection that is cut. Thousands of tracebacks
were not reproduced, so that they had this cause is likely, and not shown.

**Test:** `test_a_burst_of_calls_to_a_node_that_has_just_died_fills_no_log` in `tests/client/test_tls.py`.
