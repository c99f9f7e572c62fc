# Old disks, late writes and large claims

## Workers that outlive `accept-loss`

[5180](5180-workers-that-outlive-a-restore.md) found this with a scripted store. With real nodes, a real worker and the command, 40 draws ran, of which the 20 quick ones passed. Two disks were then lost, and the third had only the grants.

| | Estimate | Interval | Unknown draws |
|---|---|---|---|
| The truth | 0.5 | | |
| Before | 0.25 | 0.13 to 0.41 | 0 |
| Now | 0.25 | 0 to 1 | 40 |

A replica that may vote only because a loss was accepted first marks the unfinished shards of its open jobs, as a restore does. A job with nothing saved loses all its draws alike, so it is left alone.

The estimate is still off, and a known issue says so. Dropping every draw that the old disk has as open would cure this case. But where that disk is current, which is the usual case, it would drop just the slow draws, and bias the other way.

## A write that a copy overtakes

A replica that copies scores forgets their workers' ages. An older write could then bring old ages back ([5100](5100-a-net-for-the-new-scheduler.md)).

| Option | Why not |
|---|---|
| Number the turns, and send that number with each copy | It changes the heads and the C, and every path of a copy must carry the number |
| Never age those draws again on that replica | After a rolling restart no replica could age a long draw |
| **Each write names the replica's last answer that its leader had** | Chosen. A write that follows an answer from after the copy is newer than the copy |

Ages in any other write to that job count as forgotten, which costs one frame's ages after a copy. Spin finds the bug in 300 states without the rule, and holds in 141,206 with it.

## The wait for a worker whose ages are forgotten

Each new leader began the 30 s again. A replica now says for how long the job has had a leader since the replica started or last copied rows, and the leader takes the least off its wait.
The uptime of the leader's own node would have been simpler, but says nothing of a job whose replicas are elsewhere.

## Claims

A claim's answer has no text, and comes in pages of 131,072 rollouts. Its ages come last, so no later page outdates them. Write-backs are fetched and saved a slice at a time.
Pages by bytes would have cut an ordinary job with long `uri`s into many round trips, for text that no leader reads.

| One core of a busy machine, by `benchmarks/holding_draws.py` | Before | Now |
|---|---|---|
| 2,000,000 rollouts with 1 kB `uri`s, a tenth rerun: the longest step | 381 ms | 6 ms |
| The same: all pages | 381 ms, 220 MB | 69 ms, 20 MB |
| The same: one fetch | 10.6 ms | 1.4 ms |
| 2,000 jobs with 474,000 open draws: the answer | 91 MB | 53 MB |
| The same: reading it, in three runs | 0.36 to 0.42 s | 0.43 to 0.62 s |
| The same: encoding and decoding it | 0.48 to 0.50 s | 0.26 to 0.32 s |

So listing the runners once saves bytes, and no time. The leader still joins the pages, and takes the job up, in one step.
