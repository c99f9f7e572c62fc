# The main job under faults, on real nodes and workers

**Question.** Is every rerun listed, and are estimates unbiased, when nodes and workers fail?

**Method.** Three nodes and twelve workers ran on four shared cores, each in a network namespace. The tasks logged every draw. Each of three seeds ran 113 jobs with 100,840 rollouts, of all three forms of function and all four policies. Passes took five times as long as failures, or the other way round. About every 17 s, nodes were killed, paused, cut off or starved, or workers were killed, paused, cut off or banned, up to a zone, the fleet or all nodes. Some jobs had a worker redone, or were cancelled and resumed. This was before the fix in entry 3610.

**Result.** All 339 jobs ended. Bias is against the mean of the first draws, and width is over that of a plain interval.

| Jobs | Number | Bias, in standard errors | Covered | Median width |
|---|---|---|---|---|
| Passes slower | 174 | -0.08 ± 0.04 | 99% | 1.23 |
| Failures slower | 165 | +0.13 ± 0.04 | 98% | 1.24 |
| A fourth seed with only preemption: passes slower | 28 | +0.03 ± 0.03 | 100% | 1.19 |
| The same, with failures slower | 22 | -0.01 ± 0.03 | 95% | 1.19 |

The 68 resumed jobs among the 339 leaned to quick outcomes by 0.46 ± 0.10 standard errors, which misses the goal of 0.25.

Of 15,403 counted draws that were not their rollouts' first, 1,219 began over 0.5 s after another and listed no loss. All were under `replicate:2`. In 1,132, a worker that was redone or banned had drawn the rollout, and it was drawn afresh although another worker had run a copy. In 87, two copies ran side by side, and the one that began later counted.
