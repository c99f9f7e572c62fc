# A goal tried again without some reports was not counted

A lead from an independent reading of the estimator, by a model.

**Showed as:** `earlier_results` was 0 after `from_job` with the same goal and `without_workers`.

**Cause:** only a change of size or goal counted.

**Fix:** leaving out workers or shards counts too, for a job with a goal.

**Test:** `test_a_goal_that_is_tried_again_without_some_workers_counts_the_answer_seen` in `tests/pooling/test_figures.py`
