# Tied scores gave medians a false win

**Found.** Script `figures-quantile-false-win`, from an independent test of the figures, run by a model.

**How it showed.** One model's median beat itself in a fifth of the runs.

**Cause.** Pairing cancelled the step between two tied values, as if it were a normal error.

**Fix.** That step adds in full.

**Test.** `tests/analysis/test_awkward_scores.py`.
