# A doubted helper, and a ratio of rare passes

**Found.** A model named both as leads, in an independent test of the figures.

**How it showed.** A doubted worker that whole reports listed only in `others` widened nothing. `pass/cost` covered in 133 of 200 runs of 60 tasks with about one pass.

**Cause.** The estimator did not read such reports' provenance. Fieller's interval has no room for an unseen pass.

**Fix.** Those reports go out in the reading without doubted workers. A ratio with under ten passes or failures on top allows for an unseen task, and covered in all 200 runs.

**Test.** `tests/analysis/test_unlike_sides.py` and `tests/analysis/test_awkward_scores.py`.
