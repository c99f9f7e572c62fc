# After a node's restart, `wanted` dealt past a look in 3 s

**Found by** an independent test of workers, run by a model: `workers8-wanted-restart-deals-early`. It was a cost of [1562](1562-wanted-mixed-two-clocks.md), and no release has it.

**How it showed.** A look's last two shards took 30 s, and the others 12. The node restarted in between, and handed out the whole job.

**Cause.** A process that was first asked midway took the other shards to have needed no time.

**Fix** (`server/look_times.py`). It takes the job's age for their time. That is too long after a queue, so the wait is a quarter of the time left at most.

**Cost.** After a restart, a hung shard holds its look for up to three times the job's age.

**Test:** `tests/stopping/test_look_times.py`.
