# The fleets of agents, again

One run of each `clippool simulate agents --function rollout` after [2530](2530-screening-and-cross-checks.md) to 2532, with all three sharing four cores. Nothing had been done for time.

| World | Bias | Covered, the worse interval | Width | Mean job, last job | Extra rollouts |
|---|---|---|---|---|---|
| Slow failures | +0.02 | 96.0% | 1.04 | 1.36, 1.18 | 0.9% |
| Slow passes | +0.01 | 95.5% | 1.02 | 1.32, 1.19 | 0.7% |
| Cost | -0.10 | 94.0% | 1.07 | 1.30, 1.09 | 0.8% |

All three miss the limit of 1.25 on time.

One round of `simulate stragglers --function rollout --slots 67 --shard-s 200` had a stretch of 1.44, and a bias of -0.42 standard errors. [2074](2074-the-nine-fleets.md) had 1.21, with biases of -0.38 and +0.23.
The fault-free run took 51 s, where it had taken 24 and 33, on a machine that other tests kept busy. Whether the wait of [2531](2531-many-moderately-slow-workers.md) adds to this stretch was not looked into.
