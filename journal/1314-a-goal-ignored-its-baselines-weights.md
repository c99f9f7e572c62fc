# A goal ignored how its baseline weighs

**Found by** an independent test of the estimator, run by a model (`numbers3-goal-ignores-baselines-equal-groups`, and a lead).

**How it showed.** Against a baseline with `equal_groups`, a goal said `better` where `compare` on the same reports said lower. `weighting="shards"` had the same fault.

**Cause.** A look took both settings from its own spec alone.

**Fix.** The baseline's scores in the spec now carry them, in a third stream that earlier releases ignore. A job with no groups is refused against a baseline with equal groups, since its order does not sample them.

**A job that is open across an upgrade** keeps the earlier reading of its baseline, and closes with the new `estimator_version`, so `compare` repeated its verdict unchecked.
It now checks that the spec holds today's reading, and else widens a verdict that its own figures do not bear out. That job's own `stop` still rests on the earlier reading.
A job that earlier formulas had sealed at a look was already opened again; it now has a test in `tests/reducer/test_setbacks.py`.

**`compare` overflowed** on scores near 1e-200 against a constant 1e9, since it measured the differences in the spread of the first. That unit is now at least 1e-30 of the largest score.

**Tests:** `tests/pooling/test_fleets.py`.
