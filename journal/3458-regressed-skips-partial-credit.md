# A fall to partial credit was never listed

**Found.** Script `figures-regressed-skips-partial-credit`, from an independent test of the figures, run by a model.

**How it showed.** Ten tasks that fell from 1 to under 0.1 had a p of 1.

**Cause.** A few reports that were no counts of passes were taken for unscored.

**Fix.** The test is chosen for each task.

**Test.** `tests/analysis/test_awkward_scores.py`.
