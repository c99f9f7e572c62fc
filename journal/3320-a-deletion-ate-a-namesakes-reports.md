# A restored deletion cost another job by that id its reports

Found by an independent test of backups, run by a model, with `backup-restored-deletion-eats-namesake`.

**How it showed.** After a restore of a backup in which an id was deleted, the cluster's own open job of that id closed with no counted reports.

**Cause.** `Archive.put` asked whether the key was deleted before it had stored the result, and a key with no result counted as deleted. A backup's excuses and its marks of erasure also went by the key alone.

**Fix.** `put` judges by the result in hand. An excuse compares the time of acceptance, and each deletion of an id has its own mark.

**Test.** `tests/backup/test_writers.py`, `test_a_deletion_applies_to_no_other_job_by_that_id`.
