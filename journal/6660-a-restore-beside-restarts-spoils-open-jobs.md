# A restore beside restarts or drains spoils open jobs

An independent test of the operator's tools, run by a model, found this on 0.16.0. The script is `ops-restore-beside-move-spoils-jobs`.

## How it showed

Three nodes had 200 open jobs of a shard function, and had lost nothing. One node was down as a restore began. It came back, and once it was healthy a second was restarted. 27 jobs then ended final with 10 of their 190 rollouts, and a mean of 0.325 for 0.368. With six nodes and no fault, two drains during the restore did the same to 68 jobs, and gave six a cancelled twin under a new id. The command exited with 1, but said only that the backup may lack reports. With the same steps before the restore, every job was right.

## The cause

`Restorer._add_beside` surveys the replicas once for all jobs. `_less_held` takes a replica that does not answer for one that lacks the scores, so with one holder left `top_up` sends it every draw as a cell. Cells count in place of draws, and have no size, trace or version.

## The fix

[Draws go back as draws](6700-draws-go-back-as-draws.md). Nothing is given or marked unless a quorum has sent all that it has of the job. If the job seems gone or out of reach, the replicas are surveyed again until two surveys agree.

The test is `test_a_restore_during_restarts_in_turn_leaves_a_whole_jobs_draws_alone` in `tests/backup/test_whole_draws.py`, whose last test has the drains.
