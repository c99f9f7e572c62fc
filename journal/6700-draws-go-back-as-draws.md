# Draws go back as draws

## The problem

A restore into an open job translated a leader's draws into cells, and stored those as sent rows. That was a way to make the backup's score win without asking the leader. But a cell has no size, spread, cause, trace or version, and the leader did not hear of it.
An independent test of the operator's tools, run by a model, found five bugs of this, each after two disks were lost.

| Script | It showed | Now |
|---|---|---|
| `admin-restore-shrinks-shards-to-one-rollout` | Shards of 10 to 28 rollouts came back with one | 190 of 190 rollouts |
| `admin-restore-drops-traces-and-declared` | Declared scores passed for earned ones, with no traces | 9 of 9 are declared, with traces |
| `admin-restore-hides-a-mix-of-code` | The job went on with new code, and named only that | It waits for its own code |
| `admin-restore-makes-small-shards-unscored` | Small shards were padded, so the job could not end final | Final |
| `admin-restore-reruns-what-it-restored` | 360 restored rollouts ran again, for $760 of a budget of $480 | None, and $400 |

## The options

1. **Add the fields to cells.** Not built: each later column would be the next bug.
2. **Never restore into a job with a task,** and load the backup under another id. Not built for open jobs. The job would run and pay for everything again, and the manual promises that it gets the backup's reports.
3. **Merge the rows into the replicas, as a copy.** Not built. It races the leader's writes, and a replica drops rows that no leader wrote under its epoch.
4. **Be the job's leader for one write.** Chosen. `give_draws` claims the job through the same `DrawStore` as any leader, and writes the rows that a quorum lacks. They get the new epoch, so the score that came first beats a rerun with the same number. The real leader is fenced, and reads the table again.

A job that lacks nothing is not claimed or changed. The claim waits for format 15.

## What is left alone

A closed job cannot take draws, and one that has scores of other code must not. Both get option 2: the backup's copy is interrupted under another id. `resume` skips such a copy unless it is named, since the job itself has gone on.
So a `from_job` of a job that closed on old disks no longer gets the backup's draws as late reports. It must name the copy.

If a rerun was scored under an earlier number than the forgotten score, it still counts, and its shard is marked as rerun. On real processes, a job of 30,000 rollouts was restored in 1.7 s while 150 slots ran it. Of 12,544 scores from before the loss, 50 gave way like that, and all 50 were listed.

A job that goes on with other code keeps adding to its series, so each repeat of the restore can make one more copy.

## Tests

`tests/backup/test_whole_draws.py` compares every column of random tables before a loss and after the restore.
