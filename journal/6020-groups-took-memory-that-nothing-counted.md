# Groups took memory that nothing counted

An independent test of the core at its limits, run by a model, found it (`edge-queued-groups-outgrow-memory`). 4,000 queued jobs of 1,000 groups took a reducer to 7 GB, with no 429.

**Cause.** A task's leader keeps about 1 kB for each group, and admission charged only the group's bytes in the spec.

**Fix.** Each group of a job with a task counts as 16 open shards, and one more for each named metric. Making the histograms at a job's first grant would only have put the growth off.

**Test.** `test_groups_count_toward_the_limit_on_shards`.
