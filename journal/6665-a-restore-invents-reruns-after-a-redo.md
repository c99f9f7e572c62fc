# A restore invents reruns after a redo

An independent test of the operator's tools, run by a model, found this on 0.16.0. It is not fixed, and [a test](../tests/known_issues/test_restored_draws_as_cells.py) is expected to fail.

## How it showed

A worker that had been preempted was redone, and its job was cancelled before the backup's next round. A node had restarted earlier, and nothing was lost. After a restore, a `from_job` listed about 350 of its 400 rollouts as reruns though they had never begun, and its interval was 0 to 1. With a round between the redo and the cancel, it was 0.43 to 0.54.

## The cause

The redo takes the ages off that worker's lost draws, which changes their stand-ins' sources. `covers` takes those cells for scores that the result lacks, and `add_late` then adds a failure for each unfinished shard.
