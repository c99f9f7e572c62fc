# Two kinds of group had too narrow an interval

**Found by** independent tests of the estimator, run by a model: `numbers3-worker-broken-on-one-suite` and `numbers5-compare-ignores-skew`.

## A partly broken worker in one group

**Cause.** The limit of [1311](1311-a-worker-broken-on-one-suite.md) allows for all of a job's parts, though a group's interval depends on its own few.

**Fix.** That interval also holds the reading without a part that passes a limit for the group's number of parts. The job's figures and doubts stay as they were.

| 400 jobs: workers, the group's tasks and rollouts, one worker's rate and the rest's | Covered by 0.8.0 | Now |
|---|---|---|
| 8, 200 of 1, 0.4 for 0.8 | 84% | 95% |
| 3, 100 of 4, 0.4 for 0.7 | 87% | 97% |
| 12, 300 of 1, 0.5 for 0.9 | 89% | 98% |
| 6, 150 of 4, 0.25 for 0.5 | 80% | 96% |
| 5, 100 of 1, 0.5 for 0.8 | 81% | 91% |
| 4, 60 of 2, 0.3 for 0.6 | 74% | 83% |

**Cost.** In four honest layouts, a group's interval is 0.2 to 4% wider on average.

**Still open.** In the last two rows the worker has 15 or 20 tasks, and often lies within chance. A limit that covered 94% there widened honest groups by up to 19%. It has a test in `tests/known_issues/test_numbers.py`.

**Test:** `test_a_worker_that_halves_its_passes_in_one_suite` in `tests/pooling/test_fleets.py`.

## Small groups of skewed costs that changed a little, in `compare`

**Cause.** The room for skew came from the differences, in which noise hides it.

**Fix.** A group also takes the room of the pairs' mean scores, times the slope of the differences on those, in quadrature with its margin.

| 400 comparisons of lognormal costs | Covered by 0.8.0 | Now | Width |
|---|---|---|---|
| Groups of 5 rose by a tenth | 90% | 96% | 1.16 times |
| They fell by a tenth | 88% | 96% | 1.19 |
| Groups of 10 rose by 5% | 92% | 96% | 1.08 |
| Groups of 5 rose by a tenth, with σ of 1.5 | 81% | 92% | 1.4 |
| Groups of 5 did not change | 98% | 99% | 1.10 |

Pass rates are 1.00 to 1.02 times as wide, and 1.16 where skewed ones fell by a fifth. Taking the slope's error off it saved only 2 points of width. The fourth row is [a heavy tail](1067-open-figures.md).

**Test:** `test_small_groups_of_skewed_costs_that_rose_by_a_tenth` in `tests/pooling/test_paired_readings.py`.
