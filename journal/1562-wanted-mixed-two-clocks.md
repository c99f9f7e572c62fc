# `wanted` held a look for a hung shard until the deadline

**Found by** an independent test of the core, run by a model: `core7-wanted-held-after-queueing`, `-after-restart`, `-by-skew` and `-in-from-job`.

**How it showed.** One shard of the first look hung. The loop got nothing more, and the job ended incomplete with 99 of 2,000 shards.

**Cause.** The longest shard was taken as the job's age less the newest stamp's. The age includes queueing and leaves out outages. A stamp is of another node's wall clock, and is 0 in a `from_job`.

**Fix** (`server/look_times.py`). The process that answers times the look on its monotonic clock, from when it handed out the first shard. A stamp only places a report between two requests.

**Tried.** Timing each batch by itself. The last of many small batches was then overdue after 3 s.

**Cost.** A process that is first asked midway, or that hands out only a look's last shards, has seen no shard's length. It deals past the look after 3 s, which may cost that look's rollouts again by half.

**Test:** `tests/stopping/test_look_times.py` and `tests/stopping/test_wanted.py`.
