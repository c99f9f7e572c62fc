# Two more tries at the bias of two waves

**Problem.** [3131](3131-what-a-wave-hides.md) named two things that had not been tried. Each row is 10 jobs of `benchmarks.lost_draws` with the fault `waves`, on 33,000 shards. Biases are in standard errors, and each has an error of 0.1 to 0.25. The columns share their jobs.

| Scores, and rollouts a shard | As it is | Siblings' lengths | Later siblings' only | One more rerun | Up to eight more |
|---|---|---|---|---|---|
| Slow failures, 2 | -0.25 | -1.47 | -1.59 | -0.27 | -0.18 |
| Slow passes, 2 | 0.20 | 0.80 | 0.93 | 0.12 | -0.13 |
| Costs, 2 | 0.82 | 1.57 | 1.27 | 0.37 | 0.10 |
| Slow failures, 4 | 0.26 | -1.05 | -0.35 | 0.04 | -0.11 |
| Slow passes, 4 | -0.19 | 0.38 | 0.06 | -0.06 | -0.17 |
| Costs, 4 | -0.55 | 0.77 | -0.16 | -0.52 | -0.15 |
| Extra rollouts | None | None | None | 9 to 13% | 18 to 31% |

**Siblings' lengths.** We fitted the heirs' scores on their tasks' other scores and lengths, and moved each censored rollout by how its task differs from its heirs'. That made most rows worse. Our guess is that a sibling's length also sets the age at which the wave hits, so it says less of the task than it seems to.

**Reruns.** A rollout whose stand-in ended too soon was drawn again, until one outlasted the lost draw. This was done to the reports, with no scheduler. It works, but only at four to six times the 5% of extra rollouts that are allowed. One rerun already costs twice that, and leaves half of the bias or more.

**Fix.** None. The interval covers.

**Test.** `tests/known_issues/test_verdicts.py`.
