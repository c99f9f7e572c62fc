# pass@1 was the best of four

**Found.** Script `public-pass-at-1-is-best-of-k`, from an independent test of public result files, run by a model.

**How it showed.** A log with the reducer `max` had a pass@1 of 0.8 for 0.5.

**Cause.** Each reduced score passed for one rollout.

**Fix.** pass@k and pass^k read the log's epochs. A job that has only reduced scores refuses them.

**Test.** `tests/analysis/test_inspect_sides.py`.
