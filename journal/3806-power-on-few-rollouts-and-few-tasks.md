# Power on few rollouts, and on few tasks

**Found** by a review of 0.13's fixes, by a model.

**`regressed`.** With unequal rollouts, 0.13 took every score to have two values, which is the worst case. It now counts the deals of the single scores, where it has them.

Each cell is over 20 seeds of 100 tasks, with 25 rollouts against 3. In the first two rows, five tasks fell to a fiftieth of their scores.

| | 0.12 | 0.13 | Now |
|---|---|---|---|
| Of those five, listed: smooth scores, and costs | 100%, 95% | 20%, 0% | 100%, 91% |
| The same: passes with some partial credit, and scores that are often 0 | 83%, 71% | 2%, 0% | 2%, 2% |
| With no change, runs that list some task, of 80 | 74 | 0 | 0 |

Over 400 new seeds with no change, of those four kinds of score and with 25 against 3 rollouts or 4 against 20, at most 3% of the runs listed a task. That was with a lower limit on the deals that are counted, 100 for 500.
In the second row, three zeros are often no surprise, so an exact test cannot list them.
Counting for every task took 32 s on 2,000 of them, as an independent test by a model found (`again-draws-regressed-takes-half-a-minute`). It is now kept for those where few deals are as low, and that are not listed anyway.

**`rank`.** Nothing can be regained. A table claims that one model is better on tasks like these. Take two models of which each solves just the half of the tasks that the other fails. With the chance 2 / 2^*k*, one of them wins all of *k* tasks, in every rollout.
A model that truly always wins sends the same scores. So no exact test has a smaller p, and five tasks give 0.0625. The floor of the unpaired test, 0.008 for five tasks, holds only if the models find the same tasks hard. We did not assume that.

**Test.** `tests/analysis/test_awkward_scores.py`.
