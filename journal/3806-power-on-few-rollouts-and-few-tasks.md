# Power on few rollouts, and on few tasks

**Found** by a review of 0.13's fixes, by a model.

**`regressed`.** With unequal rollouts, 0.13 took every score to have two values, which is the worst case. It now counts the deals of the single scores, where it has them.

TABLE

**`rank`.** Nothing can be regained. A table claims that one model is better on tasks like these. Take two models of which each solves just the half of the tasks that the other fails. With the chance 2 / 2^*k*, one of them wins all of *k* tasks, in every rollout.
A model that truly always wins sends the same scores. So no exact test has a smaller p, and five tasks give 0.0625. The floor of the unpaired test, 0.008 for five tasks, holds only if the models find the same tasks hard. We did not assume that.

**Test.** `tests/analysis/test_awkward_scores.py`.
