# compare dropped B's missing shards if A had one more task

Found by an independent test of the statistics, run by a model. Script: `numbers-compare-drops-missing`.

**Showed as:** a false verdict, and another answer with the jobs swapped.

**Cause:** once A's unpaired tasks outnumbered B's missing shards, all counted as unplanned.

**Fix:** as many as B lacks are missing, and they are the worst. See [One set of readings](600-one-set-of-readings.md). A report that names no sample is such a shard too, where it used to make the jobs pair by shard.

**Test:** `a_comparison_of_plans_that_differ_by_a_few_tasks` in `tests/pooling/test_hard_cases.py`
