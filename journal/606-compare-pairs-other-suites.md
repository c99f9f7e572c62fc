# compare paired math/7 with swe/7

Found by an independent test of the statistics, run by a model. Script: `numbers-compare-pairs-other-suites`.

**Showed as:** a verdict on two jobs that shared no name.

**Cause:** it tried the names without their suite, to allow for a renamed task.

**Fix:** where both jobs have groups and names, only whole names or names within one group match. Whole names also match when only one job has groups, which was refused.

**Test:** `test_only_the_same_suites_tasks_pair` in `tests/pooling/test_figures.py`
