# Reports that had expired held up a dead node's replacement

**Script:** `ops5-replace-hangs-after-longer-keep`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Once `keep_reports_s` had been raised, `replace` of a dead node never ended. Logs also called the expired reports lost.

**Cause.** By the new setting, old jobs lacked their counted reports, and the silent node might have had the last copy.

**Fix.** An archive's manifest says how far its counted reports have expired, and a rebuilt replica inherits the earliest of its donors' times. Such reports are still asked for, since
one clock may have been ahead. They are not waited for, or logged as lost. Earlier releases ignore the new fields.

Reports that expired under an earlier release or before a backup are in [1503](1503-a-replace-waited-for-reports-that-nobody-had.md).

**Test:** `tests/reducer/test_expired_reports.py`.
