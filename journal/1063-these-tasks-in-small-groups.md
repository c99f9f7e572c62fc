# `interval_these_tasks` was too narrow with small groups

Found by an independent test of the statistics, run by a model: `numbers2-these-tasks-small-groups`.

**Showed as:** it covered 80% with groups of two single rollouts, and 41% with groups of one.

**Cause:** a shard with no precision took its noise from its distance to a mean that it was part of.

**Fix:** the distance is to the mean of its group's other shards. A group's only shard has the spread that the group borrowed.

**Test:** `a_fixed_benchmark_in_small_groups` in `tests/pooling/test_hard_cases.py`.
