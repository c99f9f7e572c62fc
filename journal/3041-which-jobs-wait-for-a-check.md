# Which jobs wait for a cross-check

**Problem.** With 3 of 64 workers broken, the mean job took 1.63 times the ideal, against a limit of 1.5. [2831](2831-where-a-jobs-time-goes.md) blamed the time to convict.

A trace showed something else. One worker in a check held every job of the fleet. But that worker runs replays, so the jobs that are dealt meanwhile have none of its draws, and most that have some are already past their last shard.
The hold guarded only against workers that were yet to be found.

`Lab(score="slow passes", broken=3)` in virtual time. Each row has seeds 1 to 4, and the first has 1 to 3. With no broken worker, seed 1 has a bias of -0.06 and a time of 1.19.

| Option | Bias | Mean job |
|---|---|---|
| Hold all jobs | -0.18 to -0.25 | 1.39 to 1.49 |
| Hold all, and start further checks sooner | -0.18 to -0.23 | 1.28 to 1.43 |
| Hold only the jobs that a checked worker has run | -0.15 to -0.22 | 1.18 to 1.23 |
| And screen a job's first 40 draws, whose evidence was thrown away | -0.16 to -0.20 | 1.19 to 1.22 |
| **And let a check that is winning raise the level for the next one less** | -0.18 to -0.26 | 1.17 to 1.25 |
| And, during a check, hold for any worker whose suspicion is over 4 (`experiments/wider_holds.patch`) | -0.16 to -0.25 | 1.29 to 1.41 |
| Or over 3 during a check, and over 5 at any time | -0.08 to -0.21 | 1.51 to 1.63 |

The fifth row was chosen. Its last change gains nothing with three broken workers. With six, the last check began after 42 to 54 s, where it had taken 50 to 73.
Their bias was -0.16 to -0.47 before and -0.28 to -0.36 after, so a tenth of the fleet misses the limit of 0.25 either way.

Several controls for each replay were not built. By arithmetic, three would shorten a check by a fifth, for a third more replays. Conviction is no faster than it was.

| Real nodes, `simulate agents --function rollout` | Seed | Bias | Covered | Width | Mean job, last job | Extra rollouts |
|---|---|---|---|---|---|---|
| Slow passes, `--broken 0.05` | 32 | -0.14 | 98.0% | 1.02 | 1.25, 1.17 | 5.6% |
| | 35 | -0.13 | 96.0% | 1.03 | 1.43, 1.18 | 6.1% |
| Slow failures, likewise | 33 | +0.02 | 98.0% | 1.05 | 1.37, 1.16 | 4.7% |
| Cost, likewise | 34 | -0.09 | 96.0% | 1.03 | 1.31, 1.06 | 5.0% |
| Slow passes, none broken | 41 | -0.03 | 98.5% | 1.02 | 1.22, **1.31** | 0.8% |
| Slow failures | 42 | +0.01 | 97.5% | 1.03 | 1.23, 1.18 | 1.0% |
| Cost | 43 | +0.04 | 93.0% | 1.05 | 1.23, 1.10 | 0.7% |

Each ran on two cores. Before this change and [3040](3040-small-jobs-show-a-slow-worker-together.md), seed 41 took 1.27 and 1.25. With the sixth option and broken workers, seed 31 had a bias of -0.11 and a time of 1.28.

**The price.** The run that took 1.63 had a bias of -0.01. A job that closes during one worker's check can now count another broken worker, which a hold of all jobs might have outlasted.
The fleets of [2830](2830-a-new-fleets-bias.md) with one broken worker were not run again.
