# Shifted workers in both jobs cancelled each other's doubt

**Found by** an independent test of the fixes to the estimator, run by a model: `numbers6-both-jobs-shifts-cancel-doubt`.

**How it showed.** Two jobs had one layout. A tenth of the workers were too high in one, and another tenth too low in the other. `compare` gave a false verdict in 11 of 12, and 0.7.0 in 10.

**Cause.** It took doubts of like size for a difference between tasks, without asking whether the same workers are shifted. And a job that had just missed its own test got no room.

**Fix.** Where the pairs differ by worker, estimator 8 gives each job the covariance of its workers' shifts with the pairs', plus a standard error. The two biases add.
The pairs must pass a job's own test, by both jobs' workers if neither has the doubt, or 2 deviations if a job has the doubt and the pairs share over 15% of this one's shifts.

| 400 comparisons: shards, workers, the share that is off in each job | Covered by 0.8.0 | Now |
|---|---|---|
| 1,000, 300, a tenth | 63% | 97% |
| 2,000, 200, a tenth | 71% | 99.5% |
| 400, 80, a tenth | 90% | 100% |
| 600, 100, 15% | 36% | 94% |
| 1,500, 500, 5% | 99% | 100% |

**Tried.** Asking only whether the same workers are shifted covered 75 to 88% in the first, second and fourth rows. Two deviations for any job with the doubt doubled one in ten honest intervals of an existing test.

**Cost.** In twelve honest layouts, six with a suite on its own workers, the mean width grew by 0.001 at most. If only that undeclared suite changed, which looks like broken workers, it grew by 14 to 26%.

**Test:** `test_two_jobs_of_one_layout_in_which_other_workers_are_shifted` in `tests/pooling/test_paired_readings.py`.
