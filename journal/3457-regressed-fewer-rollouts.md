# Fewer rollouts listed sound tasks as regressed

**Found.** Script `figures-regressed-fewer-rollouts`, from an independent test of the figures, run by a model.

**How it showed.** With 20 rollouts against 4, every run of one model listed some tasks.

**Cause.** Four scores that tie have no variance, so Welch's test was far too sure.

**Fix.** The p-value is also no less than Student's, nor, for unequal sizes, than Fisher's for two-valued scores with as high a correlation. That costs power on smooth scores of unequal sizes.

**Test.** `tests/analysis/test_awkward_scores.py`.
