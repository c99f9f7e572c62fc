# A job whose shards all raise stalled its owner's other jobs

**Found by** an independent test of workers, run by a model: `workers-failing-job-holds-others`.

**How it showed.** A sound job stood at 99 of 100 shards, with every worker idle.

**Cause.** Any job with undealt shards counted as other work.

**Fix.** A last shard is kept back only from a worker that takes something else, or is hasty.

**Test:** `tests/scheduler/test_no_stalls.py`.
