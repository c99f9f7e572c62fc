# The scheduler, measured for 0.7.0

**A recorded load.** Seven real workers of unlike speeds ran 738 held jobs on three nodes for four minutes, under five policies. Meanwhile there were 982 redos,
43 bans, and 25 kills or pauses of a node, at random times. Every job became final. Of 10,360 counted reports, none began before its shard's redo, or came from a
worker that the team had redone or that was banned at the close. A ban was in force at 419 of the closes.

**No stalls.** The property in `tests/scheduler/test_no_stalls.py` held on seeds 0 to 999. Of 1,000 other fleets (`python -m benchmarks.scheduling fleets 1000`),
one left a job unfinished, in which two shards really failed three times.

**Tight deadlines.** 1,200 random jobs on one to six workers had deadlines of 60 to 300 s, and needed up to 60% of them at the typical pace. They ran in virtual time.

| Jobs | Finished by both releases | Only by 0.7.0 | Only by 0.6.0 | By neither |
|---|---|---|---|---|
| 622 sound | 599 | 1 | 1 | 21 |
| 578 with one or two hangs | 290 | 112 | 1 | 175 |

**Convictions under `hedge`**, with one wave each of 200 jobs on 600 workers, 60 of them broken. A share covered is uncertain by 2 points.

| Fault | From the start: median shards, covered | From mid-wave |
|---|---|---|
| Zeros | 13, 93.5% | 11, 93.5% |
| Two deviations | 24, 95.5% | 22, 96.5% |
| One deviation | 58, 94.0% | 68, 96.0% |
| 0.7 times the rate | 34, 95.0% | 46, 94.5% |
| Half a deviation | 196, 94.0% | 192, 89.5% |
| A quarter of a deviation | 634, 87.5% | not run |

The wave that was half a deviation off from the start convicted one honest worker, as it does in 0.5.1 and 0.6.0. `false 4` convicted none in 2,400 worker-days.

**Faint faults are still open.** A shift of d deviations gives about d²/2 of log evidence a shard, and a conviction needs 17.7. That is 566 shards at a quarter of a
deviation, so a quicker one would convict honest workers. Until then a fleet with such a fault, and a sound one with a run of luck, send the same scores.

One attempt was made on the mid-wave fault, whose misses should be the jobs that close before the alarm. Every job held back its last shard for 50 more shards a worker,
in doubt or not. That wave's intervals covered 95.0%. But the mean job then ended at 0.996 of the wave instead of 0.56, with 7.6% extra rollouts instead of 2.9%. A sound
fleet would be held back too, and a job with no other work behind it would gain nothing. It was not kept, and no shorter hold was tried.

**Under `replicate:2`**, with one wave each of 40 jobs of 200 shards on 40 workers, whose rollouts ignore their seeds. No honest worker was convicted or named.

| Fleet | Bias in standard errors: 0.6.0, now | Median shards to convict | Extra rollouts | Time of the wave |
|---|---|---|---|---|
| Four score zeros | 5.63, 0.21 | 12.5, 15 | 83%, 84% | 797 s, 798 s |
| Four score 0.7 times the rate | 5.76, -0.09 | 45.5, 61 | 85%, 87% | 792 s, 799 s |
| Honest, two slow | 5.56, 0.16 | | 82%, 82% | 752 s, 754 s |
| The same, with shards of unlike difficulty | 1.00, 0.01 | | 82%, 85% | 766 s, 776 s |

One job of 660 shards on 200 workers took 14.1 s in both. With ten of them slow, it took 16.1 s instead of 14.1. On a cluster, one run of
`clippool simulate stragglers --ignore-seeds --redundancy replicate:2` had a bias of -0.01.
