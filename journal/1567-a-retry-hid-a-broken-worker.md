# One shard's retries hid a broken worker until its job had stopped

**Found by** an independent test of workers, run by a model: `workers8-failed-shard-shields-broken-worker`. It came with [1560](1560-blocks-without-failures-went-first.md), and no release has it.

**How it showed.** One shard of each job raised everywhere. Jobs stopped on their goals with a broken worker's reports, and it was not convicted.

**Cause.** Any block that awaited a retry held back the later ones, and they were dropped with the job.

**Fix** (`scheduler/blocks.py`). Blocks are held back only if the job's failures fall unevenly on its workers, since only then is passing them unfair.
In the last wave of a look, and at a job's close, the failed shards are taken as given up and the blocks are scored.

**Test:** the last three of `tests/scheduler/test_own_scores.py`.
