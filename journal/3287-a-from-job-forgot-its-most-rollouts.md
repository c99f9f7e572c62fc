# A `from_job` forgot `max_rollouts_per_shard`

Found by an independent test of the replicas, run by a model, as a lead with no script.

**How it showed.** Half-done shards passed as whole in the new job.

**Cause.** Only a plan was carried on.

**Fix.** The limit is carried on too.

**Test.** `tests/promises/test_nothing_dropped.py`.
