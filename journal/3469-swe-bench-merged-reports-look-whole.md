# Merged SWE-bench reports passed for a whole run

**Found.** Script `public-swe-bench-merged-reports-look-whole`, from an independent test of public result files, run by a model.

**How it showed.** A run of 0.4 gave 0.8.

**Cause.** Only files of one report each were asked for `--shards`.

**Fix.** So is any file of the harness's own reports.

**Test.** `tests/formats/test_several_runs.py`.
