# pass^k was too sure near 0

**Found.** Script `figures-pass-k-too-sure`, from an independent test of the figures, run by a model.

**How it showed.** Its interval missed in a quarter of the runs of a hard benchmark.

**Cause.** Figures had no room for an unseen task.

**Fix.** Every bounded mean gets the bound that a job's own interval has.

**Test.** `tests/analysis/test_awkward_scores.py`.
