# An early look took shifted workers for a changed model

**Found by** an independent test of the estimator, run by a model (`numbers5-compare-lacks-workers-differ`), and left open in [1318](1318-compare-lacked-workers-differ.md).

**How it showed.** One model ran twice, and a tenth of 600 workers kept 43% of their passes. 70% of goals stopped on a false verdict.

**Cause.** A look had room for 1% of workers, and for more only once a test had found them. With a report or two of each, no test can.

**Fix.** The burden is reversed (`stopping/shifted.py`). A bias from a tenth of the workers implies a certain variance between workers, and a certain skew of the differences.
An early look holds every bias that those two and the mean do not rule out together, at 2.2 standard errors. On the longer side it does so for a fifth too.

| 400 goals: shards and rollouts, workers, those that are off | Covered by 0.8.0 | Now |
|---|---|---|
| 2,000 of 20, 600, a tenth keep 43% | 30% | 99.5% |
| The same, and they keep 80% | 59% | 95% |
| 1,000 of 10, 300, a tenth keep half | 53% | 95% |
| 2,000 of 1, 600, a tenth keep 30% | 73% | 92.8% |
| 3,000 of 8, 1,000, 15% keep 70% | 28% | 94.5% |
| 2,000 of 20, 600, a fifth keep 60% | 9% | 93.5% |
| The same, and they keep 75% | 16% | 88% |

The limit was chosen on these seeds from 2.1 and 2.2, and the rest on others.

**Cost.** On a large fleet, an honest goal waits until its workers have sent enough to be compared.

| 400 honest goals of 2,000 shards | Shards read by 0.8.0 | Now |
|---|---|---|
| A drop of 0.05, on 600 workers | 161 | 219 |
| A drop of 0.02, on 600 workers | 588 | 1,136 |
| The same on 20 workers | 559 | 625 |
| A tenth of the tasks keep 40%, on 600 workers | 264 | 706 |

With no change and a margin of 0.02, the benchmark's 600 workers save 0.3% of the rollouts, from 29%, and 20 workers 33%, from 38%. For a gain of 0.05 it is 76%, from 91%.
These costs were measured before the following change, which only narrows.

**Tried.** Taking 1% of workers that lie outright for a shifted tenth cut the last look's `within` from 48% to 7%. The test now leaves out the 1% that differ most, and it is 48% again. [1547](1547-faint-shifts-in-whole-jobs.md) gives part of that back.
Room for only the skew that a look shows covered 82 to 91% where the shifts were small. Taking shifted workers to be as noisy as the rest covered 80% with single rollouts.
Room for a fifth on both sides covered 93% in the last row, but the drop of 0.02 then took 1,383 shards at a limit of 2.1.

**Still open.** The more workers are off, the nearer their reports come to a changed model's. If all are, or each has sent one, they are the same reports. It has a test in `tests/known_issues/test_numbers.py`.

**Tests:** `test_a_goal_where_a_tenth_of_many_workers_are_off` and the next in `tests/pooling/test_paired_readings.py`.
