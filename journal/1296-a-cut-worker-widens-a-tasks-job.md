# One cut worker widens the interval of a job with a task

**Found by** an independent test of workers, run by a model, before the release: `workers5-cut-worker-widens-task-job`.

**How it showed.** One worker of 12 sent scores 1,000 times too large. The estimate was right, but the interval was 1.09 to 143, and 1.08 to 1.14 in 0.7.0. The advice was to pass `--assignment random`, which has no effect there.

**Cause.** [1281](1281-reruns-are-no-random-deal.md) pools every job with a task as `"unknown"`.

**Fix,** of the advice only (`cli/doubts.py`). It is now to check those workers, and run their shards again elsewhere.

**Still open.** Keeping `"random"` for a job with no rerun was rejected unbuilt. A new scheduler, and a `from_job`, deal leftover shards as attempt 0, so the reports do not show which job had one.
1281 stays, since its interval missed with no doubt, and this one covers.

**Test:** `tests/cli/test_render.py`. The open case is in `tests/known_issues/test_workers.py`.
