# Unscored rollouts added inverse variance

Found by an independent test of the statistics, run by a model. Script: `numbers-precision-weight-unscored`.

**Showed as:** a report with 18 of 20 unscored weighed ten times its claim under `weighting="precision"`.

**Cause:** the claim was divided by n, and multiplied by n + unscored.

**Fix:** that weighting multiplies by n, in the estimate and in the bound.

**Test:** `test_rollouts_with_no_score_add_no_inverse_variance` in `tests/pooling/test_figures.py`
