# A resumed job has no unmetered draws

An independent test of the operator's tools, run by a model, found this on 0.16.0. The script is `ops-resume-says-all-was-metered`.

## How it showed

The loss of every disk cut off 20 runs of a job that spends. The resumed job's `unmetered_draws` was 0. After a cancel and a `from_job`, it was 20.

## The cause

`_unsent_draws` leaves out a rollout whose only draw is open. Its shard is marked as failed, which `count_unmetered` does not count.

## The fix

An interrupted job counts each rollout that the backup has no score for, since any may have run. That can be more than were running, as with its unknown draws.

The test is `test_an_interrupted_job_counts_its_running_draws_as_unmetered` in `tests/backup/test_resumed_jobs.py`.
