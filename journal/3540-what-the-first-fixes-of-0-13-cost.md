# What the first fixes of 0.13 cost

**Method.** `clippool simulate staggered` and `clippool simulate burst`, with their defaults, on 32 quiet cores. We ran 0.12.0 and `d8a0d69e` alternately, three times each. Every run passed its audit.

| | 0.12.0 | With the fixes |
|---|---|---|
| `staggered`, median in ms | 33.0, 31.7, 31.8 | 32.7, 32.0, 34.1 |
| `staggered`, p99 in ms | 60.6, 60.9, 51.2 | 47.4, 51.1, 58.1 |
| `burst`, p99 in ms | 214, 186, 189 | 224, 180, 218 |
| `burst`, the service's CPU seconds for a million reports | 6.0, 5.3, 5.2 | 6.2, 5.3, 6.0 |
| CPU seconds of both, with the load | 183, 178, 173 | 184, 174, 186 |

The ranges overlap in every row. Each run has 200 jobs, and a firm p99 needs 2,000.

Both workloads send whole shards. The costs to backups, spools and calls that change a job were not timed.

**Workers.** `clippool simulate agents --world slow-failures --function rollout --jobs 100 --rollout-s 1`, with seeds 7101 to 7103, on 0.12.0 and `b62821de` alternately.

| | 0.12.0 | With the fixes |
|---|---|---|
| Bias in standard errors, with a limit of 0.25 | -0.22, -0.15, -0.09 | **+0.45, +0.29,** +0.10 |
| Median width | 1.01, 1.01, 1.01 | 1.33, 1.19, 1.06 |
| Coverage | 97%, 99%, 98% | 100%, 99%, 100% |
| Draws listed as `crashed` | 0, 0, 35 | 791, 548, 165 |
| CPU seconds | 127, 117, 123 | 132, 120, 120 |

That bias is new, and open. Whole zones are preempted here a few seconds apart, and the draws that became `crashed` point to the stricter rule for waves. We kept that rule, since under the old one intervals missed. A zone's loss could count as evidence of a wave, but a worker's zone is by default its host, which one draw can take down.
