# A suite that neither model solved hid a clear drop from `compare`

**Found by** an independent test of the fixes to the estimator, run by a model: `numbers6-unsolved-suite-hides-drop`.

**How it showed.** A drop of 7 points on 500 tasks was "no clear difference" in 10 of 10.

**Cause.** A tied task was allowed the largest move of any other, which noise alone makes the whole range.

**Fix.** It is allowed the least move of those that moved. That is still the whole range where rollouts go together.

**Test:** `test_a_suite_that_neither_model_solves_hides_no_clear_drop` in `tests/pooling/test_paired_readings.py`.
