# `RetryLater` inside a task group cost an attempt

**Found by** an independent test of workers, run by a model: `workers-retry-later-in-task-group`.

**How it showed.** The shard was given up, with "unhandled errors in a TaskGroup".

**Cause.** The slot did not look inside a group of errors.

**Fix.** It reports the first real error, or else the longest wait.

**Test:** `tests/worker/test_shard_functions.py`.
