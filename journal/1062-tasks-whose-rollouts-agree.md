# More rollouts that agreed made intervals miss

Found by an independent test of the statistics, run by a model: `numbers2-tied-tasks-many-epochs`.

**Showed as:** with 100 tasks of 20 equal rollouts, of which 1.5% pass or flip, `interval` covered 78% and `compare` 80%.

**Cause:** ties left room for two odd rollouts, as if each were drawn alone.

**Fix:** the rollouts are divided by the job's design effect, which is *n* where nothing varies. In `compare`, the room is for whole tasks if no pair disagrees.
Many small groups each shrank that room as if they were a whole job, and now share one job's.
`stderr`, `interval_these_tasks` and early looks are as before, since a look has its own room for unmet tasks.

**Cost:** no pass in 30 tasks of 20 rollouts now gives 0 to 0.116, where it gave 0 to 0.007. One shard of 100 rollouts or more is still read as a suite.

**Test:** `rare_tasks_whose_rollouts_all_pass` and `..._all_flip` in `tests/pooling/test_hard_cases.py`. Two tests held the old width, and now hold
`interval_these_tasks` to it.
