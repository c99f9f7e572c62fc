# A killed node left one byte of an answer

**Found by** an independent test of the fixes to the clients and connectors, run by a model: `http4-killed-node-sends-one-byte`.

**How it showed.** A sender over plain HTTP got `H` and a clean end. `http.client` raises `BadStatusLine` for that, which a loop that repeats on `OSError` does not catch.

**Cause.** [The round trip](1450-a-batch-ahead-of-its-hang-up.md) sends the answer's first byte early, and the kernel ends a dead process's connection in good order.

**Fix.** From that byte until the rest of the answer, the socket is set to reset at its close. A proxy may still pass the byte on, so the manual also says to repeat after a broken answer.

**What failed.** `test_late_rivals.py` had met this, and was changed to accept the error. That hid the bug, and is undone.

**Test:** `test_a_node_that_dies_after_the_first_byte_of_its_answer_breaks_the_connection` in `tests/faults/test_stranded_batches.py`.
