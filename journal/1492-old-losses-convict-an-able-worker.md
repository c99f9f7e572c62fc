# Earlier jobs' lost shards got the only able worker convicted

**Found by** an independent test of the fixes to the scheduler, run by a model: `numbers6-old-losses-convict-able-worker`.

**How it showed.** After a job had given up 7,500 shards, the bug of [1291](1291-the-only-able-worker-was-convicted.md) came back in 3 of 3 runs.

**Cause.** [The test of uneven losses](1298-bad-shards-shielded-a-broken-worker.md) summed its variance over all of a task's jobs.

**Fix** (`scheduler/reputation.py`). Losses are tested by bets that restart, as scores are. [1560](1560-blocks-without-failures-went-first.md) has the figures.

**Test:** `tests/scheduler/test_own_scores.py`.
