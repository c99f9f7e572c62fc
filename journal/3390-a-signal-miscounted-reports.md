# A report from a signal's handler was not counted

**Found by** an independent test of the SDK, run by a model: `sdk-signal-report-miscounts`.

**How it showed.** `pending` was one too low for good, so `close` deleted a spool that had an unsent report.

**Cause.** A handler that interrupted `Outbox.arrive` got the same running total as the call that it interrupted.

**Fix.** The sender corrects the totals by its own count as it gathers. A named spool is emptied only by that count.

**Test:** `tests/client/test_all_accounted.py`.
