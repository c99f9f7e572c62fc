# A stopped job's figures had too small a bound

**Found.** Script `figures-stopped-figure-bound`, from an independent test of the figures, run by a model.

**How it showed.** One report moved pass@1 by five times its `clip_bound`.

**Cause.** A report can tip a look, and so decide which tasks are read.

**Fix.** Only the range bounds a figure of a job with a goal.

**Test.** `tests/analysis/test_awkward_scores.py`.
