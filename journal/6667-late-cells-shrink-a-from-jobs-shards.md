# Late cells shrink a `from_job`'s shards

An independent test of the operator's tools, run by a model, found this on 0.16.0. It is not fixed, and [a test](../tests/known_issues/test_restored_draws_as_cells.py) is expected to fail.

## How it showed

Two disks were lost, and a job with no `rollouts_per_shard` was cancelled after `accept-loss` and before the restore. Its `from_job` ended final with 11 of 190 rollouts and another mean. It also ran on new code, and named only that. With no disk lost, it was right.

## The cause

`add_late` stores the series' draws as cells, which have no size and no version.
