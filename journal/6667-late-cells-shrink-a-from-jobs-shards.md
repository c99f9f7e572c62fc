# Late cells shrink a `from_job`'s shards

An independent test of the operator's tools, run by a model, found this on 0.16.0. The script is `ops-late-restore-shrinks-shards`.

## How it showed

Two disks were lost, and a job with no `rollouts_per_shard` was cancelled after `accept-loss` and before the restore. Its `from_job` ended final with 11 of 190 rollouts and another mean. It also ran on new code, and named only that. With no disk lost, it was right.

## The cause

`add_late` stores the series' draws as cells, which have no size and no version.

## The fix

A closed job is left alone, and [the backup's copy](6700-draws-go-back-as-draws.md) gets another id. A `from_job` can carry on either.

The test is `test_a_job_that_cannot_take_its_draws_is_left_alone_and_a_copy_has_them` in `tests/backup/test_whole_draws.py`.
