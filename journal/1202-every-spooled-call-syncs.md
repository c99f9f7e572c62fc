# A power loss could cost the end of a long loop into a spool

**Found by** a model, as the price of [1012](1012-a-loop-of-spooled-reports.md).

**How it showed.** Past 5,000 single reports in a row, a call returned before its report was synced.

**Cause.** An allowance gave up the promise for speed. A report is on the disk only after a sync that began after its write, so one thread's calls cannot share one.

**Fix.** The allowance and its thread are gone. Every call waits for its sync, and threads still share them.

**Cost.** In a loop of 20,000 single reports, each took 1.5 ms where it took 0.3 ms. Those are medians of three runs, which took from 0.8 to 2.1 ms. The disk was virtual,
and shared, on 32 cores with a load of about 50. `report_many` needs one sync for all of its reports.

**Test:** `tests/client/test_syncing.py`.
