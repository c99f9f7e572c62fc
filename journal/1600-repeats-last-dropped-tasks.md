# `--repeats last` kept one task of each shard

**Found by** an independent test of the clients and connectors, run by a model: `sdk7-repeats-last-drops-tasks`.

**How it showed.** A file with `shard`, `task_id` and `score`, and no rollout column, was pooled from one row of each shard.

**Cause.** Only the path for files with a rollout column looked at the ids of tasks.

**Fix.** Both paths take them from one function. A later run replaces the whole shard only if its ids are new, as a row's own id is.

**Test:** `tests/formats/test_tasks_of_a_shard.py`.
