# Restored late reports got 410 again after rebuilds and moves

**Found by** the work on [943](943-a-longer-keep-dropped-late-reports.md). An independent test of the operator's tools, run by a model, found the part about backups (`ops3-backup-after-revived-reports`).

**Cause.** The mark that lifts the expiry stayed on the replicas that the restore had reached. A later backup did not know it either, and named the job as lacking.

**Fix.** The mark travels with the chain, and is part of its tag, so replicas that differ only in it copy it, even for a job with no late reports. A listing tells a backup of it.
A job that 0.7 restored with no late reports has no such tag, and needs the restore again.

**Test:** `tests/reducer/test_late_proofs.py`.
