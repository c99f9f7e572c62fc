# A resumed job has no unmetered draws

An independent test of the operator's tools, run by a model, found this on 0.16.0. It is not fixed, and [a test](../tests/known_issues/test_resumed_jobs.py) is expected to fail.

## How it showed

The loss of every disk cut off 20 runs of a job that spends. The resumed job's `unmetered_draws` was 0. After a cancel and a `from_job`, it was 20.

## The cause

`_unsent_draws` leaves out a rollout whose only draw is open. Its shard is marked as failed, which `count_unmetered` does not count.
