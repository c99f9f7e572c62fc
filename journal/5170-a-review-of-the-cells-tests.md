# A review of the cell's tests

Three tests had been loosened or reversed by their authors. A model that wrote none of them checked each.

## The waves

`tests/cell/test_truth.py` failed at a bias of 0.25, a coverage of 90% and 1% extra rollouts, and was given 0.5, 80% and 5%.
These are 100 runs of each of its worlds, from seed 1000. Bias was already paired against each job's first draws.

| World | Bias | One run's deviation | Covers | Extra rollouts |
|---|---|---|---|---|
| Waves, slow failures | 0.07 ± 0.05 | 0.52 | 99% | 1.1% |
| Waves, slow passes | 0.06 ± 0.03 | 0.31 | 97% | 1.4% |
| Slow workers, slow failures | 0.04 ± 0.03 | 0.34 | 99% | 6.9% |
| Slow workers, slow passes | 0.02 ± 0.03 | 0.32 | 99% | 6.7% |

For bias and coverage the test was wrong: ten runs do have an error of 0.16. It now has 25 to 40 runs from seed 2000, which was chosen
before any of them ran. It holds 0.25 and 92%, and fails if its own error passes 0.1. That costs 50 s more.

Extra rollouts have two true misses, which are in `tests/known_issues/test_cells.py`.

- The world of slow workers is past the limit of 5%, which its test did not check. Their first draws are 6.4% of the job, and 0.15 took just that.
- Journal 5140 sets 2.8% against 0.15's 1.3%. But one benchmark slows its last worker, and the other its first. Like for like, the gap is half a point.
  The likely cause is scores that await a frame when their worker dies. That was not confirmed.

| The slow worker's slots | The cell, 10 runs | 0.15's scheduler, 5 runs |
|---|---|---|
| 32 | 1.85% | 1.33% |
| 56 | 2.80% | 2.28% |

## A goal that is met before the leader is done

An early look reads only whole shards of a fixed order, and a score counts only if no earlier draw of its rollout is open. Pooling checks the sealed table again.
So the stop needs no `is_over`. The two tests had no open draw, so a third now has one that a quick copy has overtaken.

A scripted fleet ran jobs whose failures were five times as slow, and the table was concluded every 0.4 s. Each figure is the bias of 30 runs against the look's first draws.

| `min_coverage` | No faults | One wave |
|---|---|---|
| 1 | 0.00 | -0.11 ± 0.04 |
| 0.98 | 0.21 ± 0.02 | 0.13 ± 0.05 |

With 1, all 60 stops had the same estimate and interval as when the whole job had run. The lean at 0.98 is the known issue of `test_looks.py`.

## What the seeded net allows

None of the four allowances of journal 5100 breaks a promise. The ban beside a cancel, and the redo, are in the manual. The held failure's age and the missing
trials are open bugs with tests. After a redo in a `from_job` the oracle checks inherited losses only loosely, and `redrawn` not at all, which hides the bug of `test_resumed_jobs.py`.

One more allowance could hide a break of promise 1. An acknowledged score might end as a lost draw, if its worker later died or was cut off.
The oracle now wants that loss to have been decided before the receipt. The net's 45 tests still pass. No bug was planted for this rule.

The net has no job with a goal, and does not check `clip_bound`.
