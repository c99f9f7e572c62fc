# An unseen task, and other room for small samples

**Problem.** Intervals missed in small or tied groups, in groups of one large shard, with a partly broken worker, and in `compare` on five costs.
Meanwhile 17 passes in 20 got 1.54 times the exact interval.

Four changes went into version 9. Each row below is touched by one of them, but for the rows on workers and one-shard groups, which also get the first.
`python -m benchmarks.small_samples --seed 1772` has 400 jobs a row, on a seed that no tuning saw.

| Case | Version 8 covers | Version 9 | Width over version 8's |
|---|---|---|---|
| 20 groups of one shard of 100 rollouts | 30.8% | 100.0% | 8.86 |
| 20 groups of one shard of 500 rollouts | 14.8% | 100.0% | 19.49 |
| An equal group of 2 skewed tasks | 81.8% | 100.0% | 0.53 |
| An equal group of 3 skewed tasks | 79.8% | 99.8% | 0.76 |
| Ten equal groups of 20 tasks | 93.8% | 96.2% | 1.08 |
| 30 equal groups of 2 hard tasks | 98.0% | 100.0% | 0.92 |
| 1.5% of 100 tasks always pass, and others by luck | 80.0% | 99.0% | 0.96 |
| A tied group of 30 beside a quiz | 63.0% | 100.0% | 0.92 |
| 20 single rollouts that pass 85% | 99.8% | 97.2% | 0.73 |
| 200 tasks that differ | 96.0% | 97.8% | 1.04 |
| 10 shards of 100 rollouts that are alike | 96.2% | 100.0% | 4.42 |
| One of 4 workers passes 30% for 60% in a group of 60 | 82.0% | 97.2% | 1.61 |
| One of 5 workers passes 50% for 80% in a group of 100 | 89.8% | 96.5% | 1.45 |
| 4 sound workers in a group of 60 | 96.5% | 97.8% | 1.24 |
| 30 sound workers in a group of 200 | 95.2% | 98.0% | 1.11 |
| `compare`: 5 costs of sigma 1.5 that rise 10% | 91.5% | 94.6% | 1.58 |
| `compare`: 5 costs of sigma 1 that fall 20% as others double | 91.8% | 99.9% | 2.13 |
| `compare`: 5 costs of sigma 1.5 that halve | 96.0% | 100.0% | 1.62 |
| `compare`: 5 costs of sigma 1 that do not change | 98.2% | 98.2% | 1.23 |
| `compare`: 20 costs of sigma 1 that fall 20% | 97.8% | 97.8% | 1.00 |

1. **Gaffke's bound replaces Student's margin, skew and ties for bounded scores.** 17 of 20 now gets 1.01 times the exact width, and 85 of 89 gets 1.00.
   Holding Student's interval too would have made those 1.09 and 1.11, by calculation. A declared range over ten times as wide as the scores is treated as none, or a cautious range
   on a cost would set the whole width. A job of one shard keeps its claimed error. Shards that agree were not exempted, since that is just the case that missed.
2. **A group of one shard is one task,** whatever its n. A table of whole suites loses its groups' narrow intervals. The job's stays in `interval_these_tasks`.
3. **A group allows for any one worker's effect.** Adding it to the margin cost 4 and 30 sound workers 1.37 and 1.24 times the width. Adding it in quadrature costs 1.23 and 1.11,
   and covered 97.8% and 95.5% of the broken cases in place of 98.0% and 97.2%, on the tuning seed.
4. **`compare` gives a small group of costs one unseen costly task.** Limiting it to 10, 20, 40 and any times the group's mean covered 91.8%, 93.4%, 94.2% and 94.6%, at 1.04, 1.27, 1.51 and 1.71
   times the width. It is limited to 50, and to how far costs differ within a group, so that a costly suite does not widen a cheap one. Groups of 20 covered without it, and would have paid 1.47.

## What it costs

The calibration's own jobs, with seed 1770 and 400 jobs a cell. Only the first two changes touch a job's interval.

| Width over version 8's | 2,000 shards | 200 | 30 |
|---|---|---|---|
| Median family, of 63 | 1.00 | 1.00 | 1.00 |
| Median of the 16 to 19 that changed | 1.07 | 1.31 | 1.20 |
| Narrowest and widest family | 1.00, 3.1 | 0.82, 5.9 | 0.81, 6.6 |
| Median and widest set-up, of 101 | 1.01, 1.9 | 1.03, 3.0 | 1.04, 6.4 |
| Families that cover 93%, before and after | 61, 63 | 61, 61 | 59, 59 |

The widest are rare passes on tasks that are alike. On public results, the median width over the textbook's went from 1.00 to 1.02 for LiveCodeBench, SWE-bench and CRUXEval, and from
1.04 to 1.07 for LiveCodeBench's hard tasks. Costs and API calls did not change, and nor did the misses. AlpacaEval was not run.

## What became a limit

The other statistical lines of the known issues moved to `docs/limits.md`, and their tests to `tests/pooling/test_limits.py`. In each, two worlds send the same reports.
The advice to redo a sample is gone: redoing a tenth took coverage from 37% to 40%.
