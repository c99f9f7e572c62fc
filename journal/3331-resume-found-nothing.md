# `resume` found nothing in the cluster's own series

Found by an independent test of backups, run by a model, with `backup-resume-finds-nothing`.

**How it showed.** After a restore into the cluster that writes the series, `resume` resumed no job and exited with 0.

**Cause.** The next round saved the interrupted job's result and deleted its pieces, which `resume` reads.

**Fix.** An interrupted result has a mark of its own, and its job's pieces stay as a lost job's do. `resume` tries every job that has pieces. It takes an existing `JOB-resumed` for its own only if the owner and `from_job` fit, whatever has been relabelled since.

**Test.** `tests/backup/test_after_a_restore.py`.
