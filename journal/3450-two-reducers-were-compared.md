# Two reducers were compared

**Found.** Script `public-compare-mixes-reducers`, from an independent test of public result files, run by a model.

**How it showed.** The best of four epochs beat the mean of the same epochs by 0.3.

**Cause.** An evaluation did not keep its reducer.

**Fix.** It does, as does the spec that is made from a log. Every question about two evaluations refuses unlike reducers, and so does a goal's baseline.

**Test.** `tests/analysis/test_inspect_sides.py`.
