# A restore shared a job again

Found by an independent test of the listed bugs, run by a model, with `listed-K27-restore-shares-again`.

**How it showed.** After a restore into a new cluster, a team read a job that had been unshared from it after the backup.

**Cause.** The backup's shares, and those of each spec, were in force at once.

**Fix.** Before a restore adds a job, it moves the job's shares to `Amendment.held`, unless it is `--current`. `cluster confirm-shares` turns them on, and an owner's own change settles them. A resumed job inherits them. Each such job costs an amendment in the ledger.

**Test.** `tests/backup/test_after_a_restore.py`, and `tests/backup/test_ledger_copy.py`.
