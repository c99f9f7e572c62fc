# Groups were paired crosswise

**Found.** Script `figures-groups-paired-crosswise`, from an independent test of the figures, run by a model.

**How it showed.** The same scores differed by 0.4 in each suite.

**Cause.** A nameless job was paired by shard number, though its groups showed that the numbers meant other tasks.

**Fix.** Such jobs are compared unpaired, with the reason.

**Test.** `tests/analysis/test_unlike_sides.py`.
