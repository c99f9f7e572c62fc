# The tasks of one shard were taken for repeats

**Found by** an independent test of the clients and connectors, run by a model: `sdk7-tasks-of-one-shard-taken-for-repeats`.

**How it showed.** Reports or lists of scores with one `shard` and several values of `task_id` were rivals, so only the first counted.

**Cause.** `check_rivals` knew some columns of ids for reports, and none for lists.

**Fix.** The lists of a shard's tasks are one run, and all count. Reports of several tasks are refused, with `--shard-by` as the way on, since the tasks may be the shards or the shards' parts. So are lists under an id that may be a row's own.

**Test:** `tests/formats/test_tasks_of_a_shard.py`.
