# Complete runs were told to run again

**Found.** Script `public-other-scorer-run-again`, from an independent test of public result files, run by a model.

**How it showed.** Two tasks with their own scorers each counted as missing from the other's metric.

**Cause.** The advice took every absent score for a lost one.

**Fix.** It names the group that has only other metrics, and says to give each scorer's tasks alone. The interval is unchanged: a result cannot tell another scorer from one that failed on a whole suite.

**Test.** `tests/analysis/test_inspect_sides.py`.
