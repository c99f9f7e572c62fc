# No wait for reports in flight, with unscored rollouts

Script: `core-no-drain-with-unscored`. Found by an independent test of the core, run by a model.

**How it showed.** The job closed the moment that it reached `min_coverage`.

**Cause.** The drain began when the count of shards reached the minimum.

**Fix.** It begins when the scored rollouts do.

**Test.** `tests/reducer/test_generations.py`.
