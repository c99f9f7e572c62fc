# Under `replicate`, the first pairs agreed because both were quick

**Found by** an independent test of workers, run by a model: `workers3-replicate-trusts-quick-pairs`.

**How it showed.** Rollouts ignored their seeds, and failures were quicker than passes. Four jobs gave 0.25 to 0.43 for a true 0.5.

**Cause.** Eight agreements [let the first to finish count](962-the-quicker-copy-counted.md). But a pair is compared when both have finished, so the first pairs are two failures.

**Fix** (`scheduler/races.py`). An agreement counts by the share of its score among the job's records so far, which is about its chance if seeds are ignored. While all
records are failures, it counts for nothing. The product must fall below 1 in 10,000. Counting pairs in the order of dealing was not built: one slow worker would hold up the count.

**Cost.** A job whose scores are nearly all the same waits for each first attempt, for up to 8 shard times, unless its worker is known to be slow.

**Still open,** and [narrowed since](1282-replicate-and-slow-outcomes.md). A copy also counts if the first attempt takes over 8 shard times. Two histories: that attempt's worker is slow or hung, or its outcome is.
And agreement on some shards is taken for all, so a job whose quick shards follow their seeds, and whose slow ones do not, still favours quick outcomes.

**Test:** `tests/scheduler/test_races.py`. The open bugs are in `tests/known_issues/test_workers.py`.
