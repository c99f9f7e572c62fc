# A lost disk gives its draws back as cells

An independent test of the operator's tools, run by a model, found this on 0.16.0. It is not fixed, and [a test](../tests/known_issues/test_restored_draws_as_cells.py) is expected to fail.

## How it showed

Two disks were lost, and one was put back after `accept-loss`, as the runbook says. An open job with no `rollouts_per_shard` then ended final with 11 of 190 rollouts and another mean, and named one of its two versions of the code. If the disk stayed lost, the job was right.

## The cause

`give_back` goes through `top_up`, whose cells have no size and no version.
