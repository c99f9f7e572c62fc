# A held-up worker's copies replaced a slower machine's outcomes at once

**Found by** a model that followed a lead from reading the code. It was seen only in virtual time.

**How it showed.** Under `replicate:2`, one of two machines was 4 times as slow, and a failure took 12 times as long as a pass. Rollouts ignored their seeds. 100 jobs of 300 shards gave 0.841 for a true 0.8.

**Cause.** While the quick worker was held up, its records did not wait for a slow worker's first attempts at all. So those counted only if they were quick.

**Fix** (`scheduler/races.py`). While shards are undealt, they wait the usual 8 shard times, or twice the longest shard once rivals have differed. The same jobs give 0.823, and take 14.9 s in place of 15.5.
In 32 mixes of slow or hung machines, no job was slower by a second.

**Tried.** Ending the hold as soon as the worker's scores are confirmed left 0.841. Ignoring the hold gave 0.818, but brings back the bug of 1295.

**Still open.** The rest is that of [1282](1282-replicate-and-slow-outcomes.md).

**Test:** `tests/scheduler/test_races.py`.
