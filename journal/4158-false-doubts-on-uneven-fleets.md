# False doubts and convictions on uneven fleets

`python -m benchmarks.sound_fleets 6 100` runs the real scheduler, workers' logic and record in virtual time. All workers are sound, at speeds of 0.5 to 2.
Three of them are preempted together every 15 s or so, which loses 3 to 5% of the draws, and failures take five times as long as passes. Each row is six new fleets that run 60 jobs each.

| Slots | Every job has one seed | Jobs with a doubt | In 0.14 | Replays | In 0.14 | Convicted, in either |
|---|---|---|---|---|---|---|
| 64, 8, 8, 4, 4, 4 | No | 0.8% | 0% | 1.3% | 3.6% | 0 |
| | Yes | 0% | 0.6% | 3.4% | 6.9% | 0 |
| Twelve workers of 2 to 32 | No | 0% | 0% | 0.6% | 1.6% | 0 |
| | Yes | 0% | 0% | 1.7% | 4.4% | 0 |

The manual allows a doubt up to 4% of the time, and gives 0 to 7% for the replays of a new task. The runs are too short to show its 0.5% in the long run, and far too short to test its rate of false convictions.
The doubts were not fed back to the scheduler. Replays fell with entry 4155.

Broken workers are caught as soon as before. These are the draws until a conviction, in three worlds of `benchmarks.scheduling_checks`, with the seeds 200 to 203.

| The worker fails | Now | In 0.14 |
|---|---|---|
| Half of its passes | 319, 312, 357, 282 | 322, 275, 357, 286 |
| All of them | 235, 183, 197, 208 | 235, 211, 197, 208 |
| Half, in one job of 32 shards of 100 | 300, 200, 200, 200 | The same |

**On real nodes,** with 0.14, twelve sound workers of 48 slots ran 323 jobs with goals, and four random ones were preempted about every 15 s. No result and none of 30 listings had a doubted worker.
