# A newcomer took a stopped worker's default name, and its ban

**Found by** an independent test of workers, run by a model, before the release: `workers5-default-name-taken-by-other-task`.

**How it showed.** GPU 0's worker was banned and stopped. A first worker for GPU 1 took its name, and GPU 0's came back unbanned. 0.7.0 does the same.

**Cause.** After [1284](1284-a-default-name-moved.md), a worker with no mark still took the lowest free number.

**Fix** (`worker/names.py`). It skips the numbers that other devices had.

**Cost.** A worker that is restarted on other devices is a new worker, with no verdict.

**Still open,** for a newcomer with other tasks on the same devices. It looks like the stopped worker with its tasks changed, which must keep its ban.

**Test:** `tests/worker/test_shard_functions.py`. The open case is in `tests/known_issues/test_workers.py`.
