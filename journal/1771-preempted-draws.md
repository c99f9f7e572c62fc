# Correcting for preempted draws

**Problem.** Preemption hits long draws, and a stand-in is of any length. With a tenth preempted, estimates were up to 21 standard errors
off. Letting each lost draw have any score covers, but adds a tenth of the range to an interval that may be a hundredth wide.

## The designs

`python -m experiments.stand_ins`, with 200 jobs a row. Each cell has the bias, and then the scatter that the losses add, in standard errors of a
fault-free run. `benchmarks/lost_draws.py` defines the jobs.

| Jobs | Nothing | The estimator | A longer draw | Weights across tasks | With a guess by task | Rerun until as long | Its extra rollouts |
|---|---|---|---|---|---|---|---|
| 2000 x 20, slow failures, steady, alike | 15.71, 0.54 | -0.02, 0.37 | 0.75, 0.30 | -0.03, 0.22 | -0.02, 0.38 | 1.26, 0.32 | 33% |
| 2000 x 20, slow failures, steady, differ | 4.02, 0.19 | 0.01, 0.13 | 0.25, 0.10 | 0.00, 0.09 | 0.01, 0.13 | 0.43, 0.12 | 29% |
| 2000 x 1, slow failures, steady, differ | 2.42, 0.39 | 0.02, 0.27 | 0.09, 0.30 | 0.02, 0.27 |  | 0.29, 0.29 | 29% |
| 400 x 4, slow failures, steady, differ | 1.51, 0.29 | -0.01, 0.26 | 0.08, 0.18 | 0.02, 0.18 | -0.02, 0.27 | 0.17, 0.24 | 28% |
| 2000 x 20, cost, steady, differ, tail 1.0 | -12.08, 0.43 | -0.17, 0.60 | -3.50, 0.41 | -0.17, 0.61 | -0.19, 0.60 | -5.23, 0.47 | 44% |
| 2000 x 1, cost, steady, differ, tail 1.0 | -4.75, 0.53 | -0.28, 0.81 | -1.44, 0.63 | -0.25, 0.82 |  | -2.06, 0.73 | 45% |
| 2000 x 20, slow failures, wave, alike | 15.91, 0.85 | 0.05, 0.43 | 0.00, 0.45 | 0.02, 0.31 | 4.39, 0.51 | 0.00, 0.36 | 10% |
| 2000 x 1, slow failures, wave, differ | 2.09, 0.36 | 0.02, 0.32 | -0.14, 0.34 | 0.02, 0.32 |  | 0.02, 0.30 | 9% |
| 2000 x 20, slow failures, slow, differ | 0.68, 0.14 | 0.01, 0.14 | -0.01, 0.13 | -0.03, 0.30 | 1.16, 0.15 | 0.01, 0.13 | 2% |
| 600 x 20, slow failures, waves, differ | 1.86, 0.14 | 0.40, 0.11 | 0.03, 0.10 | -0.15, 0.08 | 0.26, 0.11 | 0.15, 0.10 | 23% |
| 2000 x 20, slow failures, block, sorted | 1.81, 0.12 | -2.17, 0.13 | 0.00, 0.10 | 5.65, 0.12 | 0.43, 0.12 | 0.01, 0.10 | 6% |

- **A longer draw** stands in: the rerun if it ran as long, else one of the shard, else one of the job. It is best in waves, since it stays within the task.
  But under steady preemption the long draws that it picks from are thinned themselves, and a cost stays 3.5 errors low.
- **Rerunning until a draw is as long** is exact only with no limit on reruns. With 30 it costs up to 45% more rollouts, and is still biased.
- **Kaplan-Meier weights across tasks** are unbiased until a wave hits one kind of task. They then replace hard tasks with average ones.
- **Weights on differences within a task** were chosen where a report has several rollouts. With one draw a shard, only weights across tasks are possible.
  The divisor n + L - 1 came from algebra, and was not measured alone: (n - 1) / (n + L - 1) is the unbiased estimate of a task's chance to finish.
- **A guess by task** was meant to make that doubly robust. It lowered the bias in the last two rows, and added over 4 errors where a shard's rollouts are lost together. Wrong guess:
  a rollout's neighbours are no independent witnesses if one wave took them all.

No design wins every row. The last two stay a known issue. Untried: weighting the longer draws of the same shard, with the group's as a fallback. It would need a new proof of the bound.

## What each part gains

| Part | Without it | With it |
|---|---|---|
| Holding the correction within 20 blocks of ids | A wave on sorted tasks was covered in 5% of jobs with one rollout, and 39% with 20 | 99% or more, at 1.6 to 1.9 times the width. The estimate stays biased |
| Following the tail's trend for left-over weight | Costs with a lognormal tail of sigma 1 were up to 0.34 errors low | Up to 0.21 |
| Following it only as far as length explains the score | Passes overshot by 0.30 | 0.09 |
| Dividing a slow worker's ages by its slowness, in the scheduler | 4 to 10 errors | 0.07, even with its finished lengths unscaled |

Giving left-over weight to fewer of the longest draws gained about 0.05, and clipping values at four times the third largest in place of two gained nothing.

The cap on a draw's weight trades the bound against the rest. On 2,000 x 20, with 100 jobs and before the trend was followed:

| Cap | Passes, sigma 1.5: bias, width, bound | Costs, sigma 1: bias, width, bound |
|---|---|---|
| 4 | 0.23, 1.91, 6.5 | -0.72, 1.95, 48 |
| **16** | 0.08, 1.39, 21 | -0.23, 1.35, 151 |
| 64 | 0.04, 1.26, 80 | -0.16, 1.23, 460 |

## The bound

Correcting each report before it is judged would let one report move every other, and void the whole proof. So the correction is an eighth step, under the weights
that the first five chose. Kaplan-Meier weights conserve mass, which gives each unit of weight a price, and the old arithmetic on a weighted mean takes that price as it is.

A search on 600 hostile jobs, with 80 lying reports each, found no break. The correction moved by at most 0.73 of its part of the bound. That part is loose for heavy-tailed
costs with no range, at up to 220 errors.

## Time

Pooling 2,000 x 20 took 1.9 ms with no provenance, 2.6 ms with lengths and no loss (3.8 with no range), and 10 to 13 ms with a tenth lost. A million rollouts took 0.4 s.
The host was busy, and runs differed by up to 1.5 times. Reading lost draws in a Python loop had taken over half of a profile, so they are read as columns.
