# A power loss could cost a spool's last second

**Found by** a model's review of the known limits, and left open by [728](728-spool-synced-late.md).

**Cause.** A timer synced the spool.

**Fix.** A call wakes the sender, and then syncs the segment, and a new segment's name, before it returns. Threads that wait share the next sync. A sync that fails is logged,
and the report goes out from memory. On macOS, `fsync` leaves data in the drive's cache.

**Cost.** Single reports a second with a spool, as medians of three runs of 1,600 to a local cluster. The disk was virtual, and the machine's 32 cores had a load of 40.

| Threads | Before | After |
|---|---|---|
| 1 | 69,800 | 850 |
| 8 | 6,800 | 1,840 |
| 32 | 4,000 | 1,990 |

An `AsyncReporter` holds up its loop for the sync, since its `report` is no coroutine. [1012](1012-a-loop-of-spooled-reports.md) lowered the cost for long loops, until [1202](1202-every-spooled-call-syncs.md).

**Tests:** `test_a_spooled_report_outlasts_a_power_cut_at_once` and the two after it in `tests/client/test_spool.py`.
