# `unscored` left out reports that omit the first metric

Found by an independent test of clients' records, run by a model. Script: `record-unscored-leaves-out-metric`.

**Showed as:** `unscored` 0 beside a `rollout_coverage` of 0.5.

**Cause:** it summed what the reports said, where coverage also reads the other metrics' n.

**Fix:** it counts as coverage does. `verify` accepts the old sum in an old result.

**Test:** `test_the_rollouts_of_a_report_that_lacks_the_first_metric_are_unscored` in `tests/protocol/test_outcome.py`
