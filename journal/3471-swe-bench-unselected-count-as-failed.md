# Unselected predictions counted as unresolved

**Found.** Script `public-swe-bench-unselected-count-as-failed`, from an independent test of public result files, run by a model.

**How it showed.** A run of 0.6 gave 0.27.

**Cause.** They were noticed only if the predictions alone outnumbered the run's instances.

**Fix.** Instances with no prediction count toward that too.

**Test.** `tests/formats/test_several_runs.py`.
