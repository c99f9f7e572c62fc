# `resume` dealt a job to a worker that was redone

Found by an independent test of backups, run by a model, with `backup-resume-lets-redone-worker-back`.

**How it showed.** A broken worker ran about half of the resumed job, whose estimate was 0.45 for a true 0.5.

**Cause.** `resume` cleared `without_workers`, and did not read the job's redos.

**Fix.** A resumed job with a task leaves out the workers of both. The check for misspelt names does not apply to them, since they have no reports left.

**Test.** `tests/backup/test_after_a_restore.py`.
