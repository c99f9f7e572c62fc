# In an outage, a pool's child waited 2 s for every task

**Found by** an independent test of the fixes to the clients and connectors, run by a model: `sdk4-pool-waits-for-each-reporter`.

**How it showed.** A pool whose tasks each made a reporter slowed to one task in 2 s for each child, while the cluster was down.

**Cause.** [A child waits for its answer](1200-a-child-waits-for-its-answer.md) unless one is overdue, and each reporter kept that fact for itself.

**Fix.** The process keeps it, for each cluster.

**Test:** `test_a_child_waits_out_one_late_answer_and_not_one_for_each_reporter` in `tests/client/test_pools.py`.
