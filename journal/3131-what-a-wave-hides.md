# What a wave hides, and what the interval owes

**Problem.** [2810](2810-uneven-waves-and-heavy-costs.md) left a bias of up to 0.57 standard errors when the whole fleet goes twice, and gave no coverage for its largest jobs. Costs turned out worse than that.

Each row is 100 jobs of `benchmarks.lost_draws` with the fault `waves`, on 33,000 shards, with seed 3131.

| Scores, and rollouts a shard | Uncorrected | Bias | `interval` and `interval_these_tasks` cover | Width |
|---|---|---|---|---|
| Slow failures, 2 and 4 | 32, 37 | -0.26, 0.46 | 97% or more | 1.59, 1.40 |
| Slow passes, 2 and 4 | -38, -37 | 0.44, -0.09 | 99% or more | 1.58, 1.37 |
| Costs, 2 | -14 | 0.78 | 95% and 95%, now 97% and 99% | 1.31, now 1.59 |
| Costs, 4 | -20 | -0.76 | 93% and **89%**, now 98% and 96% | 1.21, now 1.41 |

**Fix.** The room of 0.05 deviations was about half of the bias in costs, which go on growing with length. Scores that are not all at the ends of their range now get 0.1. That is estimator 11.
The figure was chosen from these jobs. By arithmetic, giving passes as much would make their intervals twice as wide as with no fault, and they cover already.

## Why the bias stays

Reports show only the second and higher powers of a task's chance of running long, and the mean needs the first. `tests/pooling/test_limits.py` builds two models whose reports have exactly the same distribution.

| Rollouts a task | Their pass rates | Apart on 10,000 shards, in standard errors | The share of such tasks that forces a bias of 0.25 |
|---|---|---|---|
| 2 | 0.200, 0.133 | About 20 | About 3% |
| 4 | 0.129, 0.099 | About 9 | About 6% |

The last column mixes either model into any other world. The two mixtures still send the same reports, and their truths are half a standard error apart. So no estimator can promise 0.25.
That does not show ours to be the best for the benchmark's own worlds. Using the siblings' lengths might do better on its costs, and was not built. Nor can a narrow interval cover both pure models.

## A lone death with no allowance

Costs in groups had a width of 1.56. In 48 jobs the standard error grew by only 8%, and the rest was room for a median of six unknown draws, each over a range of about 12 deviations.
Most are the one draw that each lone death leaves unknown. Zones there have one or two workers, so a zone's loss is no wave.

| Option, on those 48 jobs | Bias | Median width |
|---|---|---|
| As it is | -0.08 | 1.49 |
| No blocks of heirs, or blocks that need three times the claims | -0.09, -0.08 | 1.58, 1.53 |
| Long stand-ins always count | -0.16 | 1.33 |
| They count wherever heirs run short | -0.20 | 1.39 |

We took none, since those that are narrower use up most of the limit on bias.

The count showed a hole on the other side. A death was blamed on the youngest draw, which was a stand-in two times in three. One that is younger than the draw it replaces has no say, and one that follows a crash is unknown already.
Such a death widened nothing. The blame now goes to the youngest draw that has a say.

That is dear here. The draws with a say are older, and have inherited more weight. The median width of the 128 jobs went from 1.56 to **1.88**, with a bias of -0.10. With the old blame, the first 48 still gave 1.49.
We kept it, since a draw that killed its worker must be allowed for. `simulate agents`, whose zones are large enough to be waves, still has widths of 1.04 at most.
