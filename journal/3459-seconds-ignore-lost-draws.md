# A lone rerun passed for a first draw in quantiles of lengths

**Found.** Script `figures-seconds-ignore-lost-draws`, from an independent test of the figures, run by a model.

**How it showed.** With one rollout a task, the interval of `p95(seconds)` always missed.

**Cause.** Such a report has its length as a whole, which was read without its losses.

**Fix.** Those lengths are listed too, and a stand-in's is unsure.

**Test.** `tests/analysis/test_awkward_scores.py`.
