# What an honest goal pays for shifted workers

[1540](1540-a-look-took-shifted-workers-for-a-change.md) cut the saving with no change on 600 workers from 29% to 0.3%. **Choice: the room stays, except where no worker repeats.**

Random pairs of real models, 1,000 of each benchmark, save 60% on LiveCodeBench, 51% on SWE-bench and 45% on CRUXEval. Release 0.5.1 saved 78, 76 and 73%.

## Two worlds

A look of 506 shards on 600 workers has one report from each. Every task gains. In one world, a tenth of the tasks also lose enough passes to cancel that, on any worker.
In the other, a tenth of the workers lose those passes. The reports have one distribution, and `within` is true in the first world only.

The baseline cannot tell them apart, nor can the workers' record, since the fault may have come with this job. A result must also follow from its counted reports, or `verify` could not recompute it.
Only a worker's second report helps, and the room already shrinks with those. But the benchmark's margin is 0.11 deviations of a pair. To hide such a gain, a tenth of the workers add a variance of only 0.12.
At 1,139 shards its standard error is 0.04, and a smaller shift with some luck does as well.

## Tried

Each column is 200 goals of the benchmark's "no change" or of the same tasks with a fault, dealt evenly. Work in flight is not counted, and it was before [1547](1547-faint-shifts-in-whole-jobs.md).

| Rule | Saved, with no change | Covered: a gain of 0.025, and a tenth keep 58% | The same gain, and a fifth keep 78% | No change, and a fifth keep 75% |
|---|---|---|---|---|
| 0.8.0 | 34% | 79% | 19% | 3% |
| Kept | 1.5% | 99.5% | 70% | 69% |
| The differences less their regression on the baseline | 2.1% | 99.5% | 70% | 65% |
| No room for a fifth | 5.6% | 99.5% | 67% | 61% |
| That, at 1.96 standard errors | 11% | 99.5% | 67% | 54% |
| For `within`, only shifts that are shown | 33% | 79% | 21% | 69% |

Each saving costs coverage. That does not prove the kept rule the cheapest: a one-sided test that knew the noise and the fault rules out a tenth in 39% of honest looks of 759, and a fifth in 16%.

## Workers that never repeat

**Found by** an independent test of the fixes to the estimator, run by a model: `numbers8-worker-per-shard-never-stops`. With a new name for each shard, goals ran whole, and the last look then had no room anyway.

**Fix.** If the baseline and the look both name a new worker for 99% of their shards, the look has no such room, and stops where 0.8.0 did.

**Still open.** The script's baseline ran on 20 workers, so it still fails. Its looks are also those of a fleet of 4,000 dealt evenly, where running on would show the shift. Sparing every look with no repeat would undo 1540 for looks up to the fleet's size.

**Tests:** `test_a_goal_does_not_wait_to_compare_workers_where_each_runs_one_shard` and the next in `tests/pooling/test_paired_readings.py`.
