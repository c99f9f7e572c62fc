# Low coverage and a loose bound, measured again

A model measured the two items that [3900](3900-where-the-manual-disagreed.md) left open on the estimator. Neither is fixed.

| Item | Measured, with seed 4206 | Outcome |
|---|---|---|
| UX10: a tenth of the workers lose half of their passes, and only slow shards' tails move | 90.8% of 1,200 jobs covered | **Open bug**, in `tests/known_issues/test_verdicts.py`. No worker is found, and the room for faint faults is about as large as the bias |
| UX10: a team divides a slow worker's ages by its slowness, but not its lengths | `interval` covered 94.5% or more of 400 jobs, and `interval_these_tasks` 87.5% in the worst of four kinds | The reports are wrong. The manual says to divide both |
| D22: `clip_bound` under steady preemption, in one job each of 10,000 shards | 16 to 17 standard errors for passes, and 163 and 210 for costs. The worst of 8 to 12 made-up reports moved the estimate by 0.5 and 1.5 | The bound holds, and is loose. We did not try to tighten it |

Estimator 14 gave exactly 13's figures on all 166 kinds of `benchmarks.lost_draws`, with two to six jobs each, so that table stands. No calibration table has lost draws.
Of the scheduler's tables, only the first row was run again, with a bias of +0.02 ± 0.03, a coverage of 98.0% and a width of 1.05.
