# Three kinds of plausible lie are now doubts

Found by an independent test of the statistics, run by a model. Each is counted in the estimate, and the interval now holds the reading without it. Coverage is of 60 to 100 jobs.

| Lie | Cause | Fix | Covered before | After |
|---|---|---|---|---|
| A tenth of 600 workers, by 7 deviations on half of their shards | Only reports past the fence's floor were tested for gathering | Nearer ones are too | 62% | 99% |
| The same by 5, and by 4 | | | 25%, 24% | 97%, 86% |
| 30 of 600 workers send zeros, where many tasks score 0 (`interval_these_tasks`, and `compare`) | No zero is far | Workers that sent only an end score are counted against chance | 8%, 83% | 100%, 97% |
| The same from 6 workers | | | 58%, 85% | 82%, 88% |
| One of 12 workers sends 1,000 for 2, in a metric without `judge` | That metric had no test of workers | A worker whose reports are all far is a doubt there, and is not named | 0% | 98% |

**What failed.** Leaving known suspects out of the test for gathering brought the first row back to 68%. Only a suite's reports are left out.

**Tests:** `a_tenth_of_the_workers_lying_on_some_shards`, `workers_that_send_plausible_zeros` and `a_lie_in_a_metric_that_tests_no_worker` in `tests/pooling/test_hard_cases.py`.
