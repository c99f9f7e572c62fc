# `task_code` lost workers in a failover

**Found by** an independent test of workers, run by a model: `workers-task-code-loses-workers`.

**How it showed.** It named one of three workers for each version.

**Cause.** While a scheduler saw one version, it noted only the first worker.

**Fix.** Every worker is noted once for each job, which costs a few more notes.

**Test:** `tests/worker/test_surroundings.py`.
