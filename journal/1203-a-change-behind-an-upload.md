# A change that timed out behind reports could still act

**Found by** a model, as the price of the last fix in [1170](1170-four-regressions-in-the-sdk.md).

**How it showed.** A `ban`, `clear`, `redo` or `cancel` timed out behind its client's upload. The node read it later, and could undo a later call.

**Cause.** It shared the upload's connection, and hanging up on that starves a slow line.

**Fix.** Those four calls are always hung up on. A client that has a reporter sends them on a connection of their own. A `close` and a failure name their generation,
so they stay behind the reports.

The same stale call had a second way, found by reading: closing a socket sends nothing while a forked child, such as a pool's worker, has a copy. A hang-up now
shuts the connection down first.

**Cost.** One more connection, for a client that both reports and makes such a call. The call may overtake reports that were not flushed, as it could when they lingered.

**Tests:** `test_a_change_that_times_out_beside_reports_is_hung_up_on_and_they_are_not` and the one after it, in `tests/client/test_failover.py`.
