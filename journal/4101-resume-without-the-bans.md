# A restore interrupted jobs without their bans and labels

**Found** by reading, by a model.

**How it showed.** The store lists the backup's copy of the ledger, and fails to give it. `restore` said so, but still interrupted the open jobs. `resume` then ran them with no bans and with their first labels, and nothing undoes a resume.
With `--current`, the shares in the jobs' specs also came on, although the unshares were in that copy.

**Cause.** Only the objects of jobs counted as bearing on an open job.

**Fix.** Both commands wait for that copy too. A restore that lacks it leaves shares and tokens off, whatever `--current` says.

**Tests.** In `tests/backup/test_absent_objects.py`: the third case of `test_no_job_is_interrupted_or_resumed_while_the_store_withholds_what_bears_on_it`, and `test_a_backup_that_lacks_its_unshares_is_not_current`.
