# A backup file had a deleted job

Found by an independent test of backups, run by a model, with `backup-file-has-deleted-job`.

**How it showed.** With the first node cut off from the others, a file that was begun after a deletion had the job's `params`.

**Cause.** Only the exporting reducer screened deleted jobs, and the ledger was read last.

**Fix.** The ledger is read first too, and the backup itself writes a tombstone for each deleted job. The shipper does the same, with the deletions of the ledger and of the series.

**Test.** `tests/backup/test_writers.py`, `test_a_deleted_job_is_copied_as_a_tombstone_even_from_replicas_that_have_not_heard`.
