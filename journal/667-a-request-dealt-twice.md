# A repeated request for work was dealt twice

**Found by** a model's reading of the manual's caveats, and then reproduced: `known-K8-request-dealt-twice`.

**How it showed.** `rollouts_run` was 7 to 8% too high behind slow proxies.

**Cause.** [Requests had no identity](404-shards-dealt-twice.md).

**Fix.** A worker numbers its requests for work. The scheduler keeps the last 32 answers for each worker, gives a repeat the same one, and deals
nothing to an older number.

**Test:** `tests/scheduler/test_no_stalls.py`.
