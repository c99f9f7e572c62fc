# Convictions, measured for 0.9.0

These are of the code after [1560](1560-blocks-without-failures-went-first.md) and [1561](1561-probation-replays-the-convicting-job.md), from `python -m benchmarks.scheduling broken 1`, `midwave 1` and `false 4`.
Each wave has 200 jobs on 600 workers, 60 of them broken. A share covered is uncertain by 2 points.

| Fault | From the start: median shards, covered | From mid-wave |
|---|---|---|
| Zeros | 13, 93.5% | 11, 93.0% |
| Two deviations | 24, 95.5% | 22, 97.0% |
| One deviation | 60, 95.5% | 66, 94.5% |
| 0.7 times the rate | 32, 95.5% | 47, 96.0% |
| Half a deviation | 191, 92.0% | 196, 92.0% |

No honest worker was convicted in those waves, nor in 2,400 worker-days with none broken. A quarter of a deviation was not run again.
