# A job was final on a third of its rollouts

**Found** by an independent test of the scheduler under faults, run by a model (`draws-deadline-final-on-part`).

**How it showed.** A job with a task and `max_rollouts_per_shard` was `final` at its deadline, at full coverage.

**Cause.** The fold took a shard to end at its last known rollout.

**Fix.** Our scheduler saves a whole report for a shard that ends early, so any other shard of such a job has the most rollouts. An old result that had this fault no longer matches a recount of its reports.

**Test.** `tests/protocol/test_unfinished_shards.py`.
