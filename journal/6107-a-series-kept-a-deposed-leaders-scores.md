# A series kept a deposed leader's scores

**Found by** an independent test of [6101](6101-what-a-new-leader-did-not-read.md), run by a model. The scripts are `frows-restore-revives-dropped-draws` and `frows-restore-changes-a-healthy-job`.

**How it showed.** A continuous backup ran while a leader was cut off. The cluster dropped that leader's last scores, but a restore put about 190 of them in place of saved ones, even in the healthy cluster.

**The cause.** A replica exported whatever it held.

**The fix.** Before it answers, a replica asks its quorum whether that holds the rows in the same table (`HasDraws`), as a reader does. If not, it keeps that job's draws back, and the round does not count as whole.

| Option | Why not |
|---|---|
| At a restore, let the later epoch's end win | After disks have gone back, a saved score is also followed by a later leader's loss. The rows of the two histories are the same |
| Export only from replicas that have adopted the latest epoch | Until the takeover, the cut-off replica is one of them |
| Fail the whole export | One partition with no quorum would stop the backup of all the others |

**The cost** is one more call to a quorum, in each round, for each job that has new draws. A job's draws are not backed up while it has no quorum.

**The tests** are in `tests/backup/test_deposed_draws.py`.
