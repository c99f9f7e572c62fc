# False cross-checks in jobs with groups

**Problem.** [2831](2831-where-a-jobs-time-goes.md) left one run with 25% extra rollouts unexplained. `python -m benchmarks.scheduling_fleets mixed 16 100` showed more: 8.5% on average with three groups, where the manual said 1.5%.
Nearly all were replays. A cross-check of a sound worker costs 100 to 600, which is much for a fleet's only job.

**Cause.** Screening holds a draw back until most that started with it have ended, and judged that by the whole job's mean length. In the longest group, only failures had ended by then. Ten of the twelve false alarms came from that group, all at about 20 s.

**Fix.** Each group has its own time, from its finished and running draws. We did not raise the level that starts a check, since that would delay every true conviction.

| 16 runs from seed 100 | Runs with a false check | Extra rollouts |
|---|---|---|
| Three groups, before and after | 12 and 3 | 8.5% and 3.3% |
| Costs in groups | 2 and 0 | 3.8% and 1.6% |
| One group | 1 after | 2.4% and 2.8% |

The manual's table is from fresh seeds. False checks remain, and a single run can still take a quarter more rollouts.
From seed 300, costs in groups had a bias of +0.42 ± 0.19 and a width of 1.85. So we ran 128 more, which gave -0.04 ± 0.06 and 1.56.
