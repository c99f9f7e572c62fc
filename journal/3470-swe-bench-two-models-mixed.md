# Two models' SWE-bench reports were mixed

**Found.** Script `public-swe-bench-two-models-mixed`, from an independent test of public result files, run by a model.

**How it showed.** Models of 0.2 and 1 gave 0.6.

**Cause.** Any instance's report filled a run's gaps.

**Fix.** Reports under several models' folders are refused, as is one that contradicts the run's.

**Test.** `tests/formats/test_several_runs.py`.
