# One machine in a crash loop got sound shards given up

**Found by** an independent test of workers, run by a model: `workers-crash-loop-uses-up-shards`.

**How it showed.** The same worker lost the same two shards six times, while three others were busy.

**Cause.** Every loss counted against the shard.

**Fix.** A second loss on one worker counts only if every working worker has lost that shard, or a quarter of the deadline has passed. That worker
also lets free ones go first.

**Test:** `tests/scheduler/test_no_stalls.py`.
