# Growth, the last surges, and a reducer that misjudged its cores

## A load that made itself late

Every earlier run of several loads against one cluster had some that "began late", and was void. A team submitted its first 3 s of jobs in batches of 64, as fast as it could.
Some were refused, and each batch then waited 2 s for its retries, so one load was ready 31 s after the start. It now submits them at the load's own rate. No load began late after that.

## A reducer that misjudged its cores

A reducer took its part of a machine to be the cores that it may use, over all the reducers with its host. `benchmarks/scaling.py` pins each of 12 nodes to a core of its own, so each
took itself for a twelfth of a core. In 0.5.0 that only lowered its first guess of speed. Since [381](381-a-surge-that-ends-and-a-node-that-returns.md) it also counted itself twelve times as busy, and
a new cluster refused nearly everything. No test pins nodes apart, and we found it only by running the benchmark again.

| Option | |
|---|---|
| Count the excess only while a neighbour is down | Pinned nodes would still be throttled then |
| Keep the speed from rising while a replica is down | After an idle spell it would keep the wrong first guess |
| **Heartbeats say which cores a reducer may use,** and each core is split among those that may | Chosen. It is exact, and a dead neighbour keeps its part. Unpinned nodes and separate machines compute what they did |

Four clusters of three, offered 880 jobs a second, finished 243 before and 621 after. One run each, and the first also had a sampling profiler and began late.

## Growth

Each three nodes bring one `tenfold` load, which offers more than they take. The figure is the jobs that became final each second, over the last two thirds of the run.
That is what admission lets in, and not a capacity held for 300 s. One run each, in turn on the same cores or machines. Each node had one core and one reducer.

| Where | Clusters | Offered | Final | Share of linear | Their p99 | Unanswered |
|---|---|---|---|---|---|---|
| One machine, 36 s, `b7cb1eb` | 4 of 3 | 880 | 579 | | 0.54 s | |
| | 1 of 12 | 880 | 515 | **0.89** | 0.59 s | |
| 48 machines with TLS, 60 s, `31ec732` | 16 of 3 | 1,280 | 1,202 | | 0.93 s | 120 |
| | 4 of 12 | 1,280 | 949 | **at most 0.79** | 1.19 s | 512 |
| | 1 of 48 | 1,280 | 572 | **at most 0.48** | 1.58 s | 4,497 |

Twelve of the sixteen small clusters took all that they were offered, so the true shares on separate machines are lower. One of their loads was 91% busy. No gate but `final` failed.

**The targets of 0.9 and 0.8 are missed, and we have not shown what stops them on separate machines.** On one machine, a job costs 25.2 ms of CPU in the large cluster and 22.2 in the small ones,
which is the whole 0.89. Our guess for the rest is the frames of a round. A reducer of 3 exchanges about 8 messages in a round, and one of 12 or 48 exchanges 45 to 60, whatever they hold.
With TLS and a tunnel on a single slow core, that fixed cost weighs far more than on the 4-core machines of [190](190-scaling-partitions.md), which gave 0.88 and 0.74. Longer rounds would test it.

## One more hold

At `b7cb1eb`, on twelve quiet cores, `tenfold` ran at 615 a second for 300 s. **It is not held, since the new cluster refused 372 jobs in its first 17 s.** It refused none after that,
and the other 184,128 were final, with a p99 of 0.64 s at 8.4 CPU s a million. The largest reducer went from 595 MB at 70 s to 666 at the end. The host waited 36 s.
So at 615 the limit is admission's first guess, before it has measured any speed. On that machine `skewed --close expect` had a p99 of 59 ms over 400 jobs.

## Surges

120 s, at `31ec732`, with a real disk, one run each. A kill lasts for the middle 40 s. The shares are of the capacity that the load assumed.
Twelve cores held 559 on another host. The separate machines refused 3% at 270, and one core's 35 is from 0.5.0.

| Cluster | Surge | Killed | Finished | p99 | Unanswered | Normal after |
|---|---|---|---|---|---|---|
| One core, 35 a second | 2x | no | 126% | 0.73 s | 0 | 18.2 s |
| | 5x | no | 105% | 0.78 s | 0 | 0.2 s |
| | 2x | yes | 97% | 1.06 s | 1 | 1.0 s |
| | 5x | yes | 104% | 1.33 s | 13 | 1.5 s |
| Twelve cores, 580 | 2x | no | 90% | 0.58 s | 5 | 2.6 s |
| | 5x | no | 92% | 0.60 s | 11 | 3.7 s |
| | 2x | yes | 94% | 0.83 s | 22 | 2.4 s |
| | 5x† | yes | 68% | infinite | 16,032 | not in 30 s |
| Three 4-core machines, 260 | 2x | no | 86% | 0.74 s | 7 | 3.0 s |
| | 5x† | no | 91% | 0.72 s | 15 | 3.6 s |
| | 2x | yes | 79% | 1.46 s | 168 | 12.3 s |
| | 5x† | yes | 78% | 1.09 s | 71 | 4.8 s |

† A process of the load was over 90% busy, so the run is not valid. The four runs on one core ran side by side, on cores of their own and one disk. Light work shared the machine's two other cores.

Only 5x on one core met every target. **Twelve cores at 5x with a kill still collapsed.** That run had no trace, so we do not know whether the service or the load fell behind first.
The same surge did not collapse in [382](382-what-a-returning-node-pulled.md), with data in memory. On separate machines, most unanswered submits at 2x came in the 20 s after the return.
Against 0.5.0 there, a surge with a kill finishes more, 79% for about 57%, and protects accepted jobs less at 2x, with a p99 of 1.46 s for about 0.95.

## Faults, at `31ec732`

Seeds 0 to 5,999, and 6,000 to 9,999 with goals, broke no promise. Nor did 204 real faults in eight runs of `simulate chaos --forge`, with cuts and full disks, on an overloaded machine.
Six were light runs on two cores, which sample no disks and make no backups. So `healthy_means_copied`, which [303](303-the-final-runs.md) saw broken, was judged only in the other two, on eight lone disks.

Three light runs exited 1, since one forgery of `clipped_is_flagged` was not caught. In the one that we examined, it tries the first 60 jobs, and the first with an absurd precision was the 154th.
Given such a job, the rule caught it. The forgery should choose its job by that, and does not yet.
