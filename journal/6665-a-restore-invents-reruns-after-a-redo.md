# A restore invents reruns after a redo

An independent test of the operator's tools, run by a model, found this on 0.16.0. The script is `ops-restore-invents-reruns-after-redo`.

## How it showed

A worker that had been preempted was redone, and its job was cancelled before the backup's next round. A node had restarted earlier, and nothing was lost. After a restore, a `from_job` listed about 350 of its 400 rollouts as reruns though they had never begun, and its interval was 0 to 1. With a round between the redo and the cancel, it was 0.43 to 0.54.

## The cause

The redo takes the ages off that worker's lost draws, which changes their stand-ins' sources. `covers` takes those cells for scores that the result lacks, and `add_late` then adds a failure for each unfinished shard.

## The fix

Draws are compared as draws, by their numbers, runners and scores, which no redo changes.

The test is `test_a_restore_adds_nothing_to_a_job_that_was_cancelled_just_after_a_redo` in `tests/backup/test_whole_draws.py`.
