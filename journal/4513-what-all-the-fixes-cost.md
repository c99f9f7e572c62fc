# What all the fixes since 0.12 cost

**Method.** We ran 0.12.0 and `17487ee3` alternately on 32 quiet cores, three times each, with the workloads of [4261](4261-what-the-fixes-since-0-12-cost.md) and the seeds 7401 to 7403.

| | 0.12.0 | With the fixes |
|---|---|---|
| Bias in standard errors | -0.09, -0.06, -0.08 | 0.00, -0.03, 0.03 |
| Coverage | 99%, 99%, 98% | 98%, 100%, 99% |
| Median width | 1.01, 1.00, 1.00 | 1.00, 1.01, 1.03 |
| The mean job's time over the ideal. Both miss the limit of 1.25 | 1.74, 1.62, 1.64 | 1.91, 1.66, 1.68 |
| Extra rollouts | 0.71%, 0.70%, 0.72% | 0.75%, 0.72%, 0.61% |
| The burst's p99 in ms | 200, 193, 167 | 182, 195, 187 |
| The service's CPU seconds for a million reports | 5.7, 5.4, 5.0 | 5.4, 5.5, 5.3 |
| CPU seconds of both workloads, with the load | 176, 160, 173 | 192, 185, 181 |

The median CPU is 7% higher, and above the old range. Jobs took 2% to 10% longer on each seed. The burst's times overlap. Backups, the ledger and the connectors were not timed.

**The last fixes.** The same ran on 0.12.0 and `28418b75`, with the seeds 7411 to 7413.

| | 0.12.0 | With the fixes |
|---|---|---|
| Bias in standard errors | -0.13, -0.01, -0.09 | -0.04, -0.06, 0.00 |
| Coverage | 99%, 100%, 99% | 99%, 99%, 99% |
| The mean job's time over the ideal | 1.71, 1.72, 1.84 | 1.69, 1.72, 1.78 |
| The burst's p99 in ms | 220, 185, 186 | 205, 182, 186 |
| CPU seconds of both workloads, with the load | 196, 184, 185 | 212, 178, 205 |

The median CPU is 11% higher, and the ranges overlap. Jobs took no longer.
