# Shards that failed everywhere shielded a broken worker

**Found by** an independent test of workers, run by a model, before the release: `workers5-bad-shards-shield-broken-worker`.

**How it showed.** One worker of 8 passed 20% for the others' 50%, and 5% of the shards raised everywhere. In 2 of 4 jobs nobody was convicted, and the estimate was about 0.46.

**Cause.** [1291](1291-the-only-able-worker-was-convicted.md) gave every worker the kindest reading of the lost shards, in each block.

**Fix** (`scheduler/reputation.py`). A worker gets it only while its own losses so far are 2.5 deviations from its part of them. Others are scored as in 0.7.0.

These are jobs on 8 workers, in virtual time. The first row's have 2,000 shards, and the others' 4,000.

| Jobs with a conviction | 0.7.0's rule | Kindest reading for all | Now |
|---|---|---|---|
| Of the broken worker above, of 20 | 18 | 1 | 18 |
| Wrongly, where one worker can run the hard fifth, of 10 | 9 | 0 | 0 |
| The same with `max_attempts=1` | 4 | 0 | 0 |
| Wrongly, where all but one can, with `max_attempts=1`, of 10 | 3 | 1 | 1 |

**Still open.** A new scheduler counts the losses afresh, so it uses 0.7.0's rule at first.

**Test:** `tests/scheduler/test_own_scores.py`. The last row [was fixed later](1560-blocks-without-failures-went-first.md).
