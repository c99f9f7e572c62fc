# What the first fixes of 0.17 cost

We ran the main job of [the rollouts' benchmark](../docs/performance.md#rollouts-that-workers-run) on 0.16.0 (`2663369d`) and on `ece3711b`, in turns, three times each.
It had 20 jobs, 150 workers and 512 slots, on an EPYC of 32 cores that ran nothing else.

| | 0.16.0 | `ece3711b` |
|---|---|---|
| The nodes' CPU for a rollout, in µs | 103, 99, 97 | 105, 99, 103 |
| The workers' CPU for a rollout, in µs | 302, 276, 268 | 301, 267, 284 |
| The run, in seconds | 68 to 69 | 68 to 69 |

All 20 results of each run were right. Three runs cannot tell the two apart.

## Not measured

- The fixes that came after `ece3711b`.
- A job's first grant and a takeover, which [each take one more trip and sync](6101-what-a-new-leader-did-not-read.md).
- A sweep on real models, which now loads each checkpoint on two workers.
