# A `from_job` with fewer rollouts a shard ran the same seeds again

**Found by** an independent test of workers, run by a model: `workers-from-job-reuses-seeds`, `workers-http-from-job-one-rollout`.

**How it showed.** All 500 added rollouts repeated counted ones, and `stderr` fell with no new data.

**Cause.** A shard's seeds follow from `rollouts_per_shard`, which could shrink, and was not inherited over HTTP.

**Fix.** With a task it is inherited, and a smaller one is refused. Other seeds were no option: compared jobs rely on them, and released workers
derive them.

**Test:** `tests/worker/test_shard_functions.py`.
