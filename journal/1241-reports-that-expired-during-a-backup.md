# A sound backup exited with 1 if old reports expired as it ran

**Script:** `core4-backup-beside-expiry`. **Found by** an independent test of the fixes to storage, run by a model.

**Cause.** Since [1235](1235-a-backup-judged-expiry-by-its-own-file.md), a job whose first copy had its counted reports was taken not to have expired.
The other replicas are asked later, and by then no longer vouched for it.

**Fix.** A job that is past the operator's `keep_reports_s` is excused once any replica shows that it has expired, by its listing or by a copy with no reports.
The file still marks it, since no quorum vouched for its late reports, as in 0.7.

**Dropped:** listing every replica before copying from any. Clocks that differ would leave the race, and the listings would be staler in a move.

**Test:** `test_a_job_that_expires_during_a_backup_is_not_named`, in `tests/node/test_backup_late.py`.
