# A record of the rebuilt system under faults

The scheduler, the worker and the store of single rollouts had all just been replaced. Someone who wrote none of them repeated
[5140](5140-a-record-of-real-workers-in-cells.md) on real processes, and added what it lacked: lying workers, goals, `seeded`, lists, generators, `replicate`,
`parity`, a named limit, two versions of the code, and single rollouts through the SDK. Half of the nodes' faults were aimed at a task's leader or the limit's keeper.

## The promises

- An accepted job ends. Its result and rollouts read the same from every node, also after all have rebooted. Too little coverage is `incomplete`.
- Each rollout counts once, with the score and `uri` of one of its own draws. A saved score is never lost or run again, also in a `from_job`.
- The first draw to be granted and started counts, or is listed with a true age. A trial never counts.
- A banned, redone or convicted worker does not count in a job that closes later. No sound worker is convicted.
- A job counts one version of the code. Limits hold at every start. Nodes and workers recover by themselves.

## The records

| Of | Seeds | Commit | Size |
|---|---|---|---|
| Workers, before the fixes | 5391 to 5403, 5411 to 5416, 5418 | 227405d2 to 8a7a8420 | 20 records |
| Workers, after both | 5417, 5419, 5420, 5431 to 5437 | 3b8a09c1 | 436 jobs, 215,509 runs, 62 faults of nodes, 293 of workers, 57 bans |
| The SDK's rollouts, beside 28 of those | The same | The same | 746 jobs, 482,100 rollouts, with repeats, rivals, redos and cancels. All were exact |
| Replicas, with true losses of power | 5391 to 5395 | 227405d2 to 3b8a09c1 | Over 1,000 jobs, and about 110 rules |

No result changed, and no counted score was false or counted twice. In the last ten records, 98% of 269 intervals held the truth. The bias toward quick outcomes was
0.11 ± 0.05 standard errors with stand-ins, where the plain mean's was 0.54, and -0.01 ± 0.05 in resumed jobs. That leaves out 55 jobs that counted a liar whom no verdict covered. Seven of those missed.
With no other fault, a worker that scored only zeros was convicted in 6 or 7 s. With nodes failing, that took 13 to 18 s, and with every kind of fault some lied for 24 s and never were.

## Fixed

1. **A worker could be shut out of a task for good.** A stop is dated when it is ordered, and a draw could start just after that. Its length was then negative, the leader
   refused the frame, and every new session told of it again. The worker kept its unsaved scores and did not leave at SIGTERM. It showed in 4 of 13 records.
2. **A job with a goal could stall until its deadline.** A leader reads a job afresh after a move or a ban, and starts from the first look. If that seemed met and
   the replicas disagreed, it went on to the next. If that one had already run, nothing changed again, so nothing read it. Seven jobs stalled, and none of 50 after the fix.

## Open

Four have tests in `tests/known_issues`: a repeated `shard.attempt`, a declared score with no `uri`, replays that `rollouts_run` lacks, and the causes of a list that dies alone. These have none:

- Seed 5417: six jobs were held to a version whose last worker was `slow`. Four crawled. Two started nothing for 100 s, and said that they waited for their limit.
- Seed 5436: after a pause of a node, 44 stand-ins that an open job had listed gave way. In those that were read, the first draw's own score took their place. No result changed.
- Seed 5418: one start made 11 under a `max_running` of 10, for 0.16 s, just after a paused node came back.
- Seed 5401: living workers lost 20 draws as `preempted`. Those that were read were running when a node was cut off for 6 s.
- Seed 5412: a `seeded` job ran 38 finished rollouts again, across two outages. The manual says 32.
- A few `rollouts_run` of rollout functions were three or so too low, and two rollouts of a generator were given up under faults. Neither was followed up.

## Rules that were restated

- The first draw is the lowest attempt, and not the earliest by the clock. So the exceptions for a network delay and for a move are gone.
- Excepted, as the manual says: a `seeded` job's lost draws and checks, a generator's replays, the sample of a list, and the shards past a goal's stop.
- Excepted by judgement: copies behind a score that was later void, a convict's grants that never began, and a conviction that was cleared within 2 s.
- For replicas, the estimator's version is 14, and a shard whose rollouts have no score is `short` and not counted.

The forgeries were not run again on these rules. Some flags were judged by hand, and the rules were left as they were. In a goal's result a partial shard is missing. A conviction for one team
does not hold for another. A redone worker's old whole report gives way. One shard of a `from_job` was short although a score was saved: its receipt named a rival, presumably an inherited one with no score.
