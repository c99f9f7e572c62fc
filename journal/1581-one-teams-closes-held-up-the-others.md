# One team's thousands of closes held up every other team's

**Found by** an independent test of limits, run by a model.

**How it showed.** Another team's jobs of one shard took 12 s while 3,000 jobs with 64 KiB of labels closed, and 18 s while 24,900 completed at once with a node restarting.
It was not the loaded machine: we measured 12.4 and 12.9 s, while no turn of a running node's event loop took over 0.25 s.

**Cause.** Due jobs wait in a queue for room to be sealed, and that was first come, first served.

**Fix** (`protocol/due_queue.py`). The jobs' owners take turns. A team's own jobs keep their order.

**Test:** `tests/reducer/test_many_open_jobs.py`.
