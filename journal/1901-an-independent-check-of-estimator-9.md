# An independent check of estimator 9

**Method.** `python -m experiments.estimator_check small` and `lost` ran 29 and 24 new kinds of job, with 400 jobs of each. The second has three metrics and three suites, under preemption
with crashes, missing shards and liars. 241 counts of k passes in n were also pooled in seven ways, and compared with the exact interval.

## Bugs

Each fix was measured on the jobs that found its bug. Each row is touched by one fix.

| Case | Cause | Before | After |
|---|---|---|---|
| One worker of 20 always sends a pass and the top rating | Cuts were shared between metrics, but doubts were not | The rating covered 65% and 76% | 97% and 98.5% |
| One worker of 20 makes up lost draws | The same | A cost covered 15.5% | 90% |
| 2 of 8 score 100 and the rest 0, with no range | The zeros that were kept passed for pass rates, so the reading that believes all had no room above 1. Version 8 was right | 0 to 25 | 0 to 65 |
| A job of one shard, with 1 pass in 89 | It kept Student's margin, which covers 85% at worst | 0.55 of the exact width | 1.00 |
| `compare` on groups of five, where a tenth of tasks cost 15 times the rest | The unseen task was as costly as the costliest that was kept, and the costly ones were cut. The benchmark uses `own_scores`, which cuts none | 69% and 81% | 94% and 94.5%, at 1.5 times the width |

The width that shared doubts cost honest jobs was not measured. It arises only where a tested metric already doubts every report of a worker.

## What held

- Groups of one shard, and small or tied groups, covered 98.5% or more. A group with a partly broken worker covered 95.5% or more, and other groups of five costs 95% or more.
- Single passes got 0.98 to 1.06 times the exact width, with or without a range. In one job of four workers, chance raised a doubt, at 2.7 times.
- With lost draws and no liar, passes and ratings covered 96% or more, in the job and in each group.
- `python -m benchmarks.record pairs 400 190000`: with a tenth off, `compare` covered 98% if `avoid` was ignored and 96% if it was followed. With two fifths off, a goal covered 99.8% and 99.5%.
- `python -m benchmarks.calibration liars bound --trials 150 --seed 1900`, before the fixes: all 4,220 cells of 15 jobs have version 8's error and its shares of named workers. They cover 96.4% against 96.1%,
  and none lost more than one job. The median width is the same, a twentieth of the cells are 1.5 times as wide or more, and the worst 5.1. Under both versions 64 cells cover under 80%, all with a tenth lying.
  None of 300 hostile jobs broke the bound.

## What stays

- False lengths from one worker of 20 leave a cost covered in 83% to 91% of jobs. That is a known issue.
- With the slowest 4% of shards missing, a cost with no range covered 54% and 88%. A whole comparison of 30 skewed costs covered 84% to 93%. Both are limits.
- With no range, a few scores of 100 among zeros are a doubt, at up to 2.4 times the exact width. Version 8 did the same, and it is now listed as a limit.
