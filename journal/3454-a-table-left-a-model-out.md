# A group's table left a model out

**Found.** Script `public-rank-group-omits-model`, from an independent test of public result files, run by a model.

**How it showed.** A model of 0.25 was best at a task on which another scored 0.95.

**Cause.** A run of one suite has no groups, so no group's table had it.

**Fix.** A job with no groups gets its mean over the tasks that it shares with each group of the others.

**Test.** `tests/analysis/test_unlike_sides.py`.
