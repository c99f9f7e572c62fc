# One job's former shares stopped every restore

Found by an independent test of backups, run by a model, with `backup-many-former-shares`.

**How it showed.** After a job had been shared with 2,100 names and unshared, `restore` failed with etcd's "too many operations" and loaded no job.

**Cause.** `Amendment.former` had no bound, and a restore indexed all of its names in one transaction.

**Fix.** `former` keeps only the teams of the job's spec, which are the only ones that a listing must overrule. A long list from an older backup is indexed in several transactions. A restore now puts up to 200 jobs in each, and skips those that are unchanged.

**Test.** `tests/backup/test_ledger_copy.py`.
