# `compare` advised options that it lacked

**Found.** Script `public-compare-advises-absent-option`, from an independent test of public result files, run by a model.

**How it showed.** It asked for `--shards` or `--job`, and refused both.

**Cause.** Only `pool` had them.

**Fix.** Every verb that reads files has them. The leaderboard's lists name only what was resolved, so they compare with `--unpaired`.

**Test.** `tests/formats/test_several_runs.py`.
