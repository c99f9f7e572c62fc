# One cut worker widens the interval of a job with a task

**Found by** an independent test of workers, run by a model, before the release: `workers5-cut-worker-widens-task-job`.

**How it showed.** One worker of 12 sent scores 1,000 times too large. The estimate was right, but the interval was 1.09 to 143, and 1.08 to 1.14 in 0.7.0. The advice was to pass `--assignment random`, which has no effect there.

**Cause.** [1281](1281-reruns-are-no-random-deal.md) pools every job with a task as `"unknown"`.

**Fix,** of the advice only (`cli/doubts.py`). It is now to check those workers, and run their shards again elsewhere.

**Still open.** Keeping `"random"` for a job with no rerun was rejected unbuilt. A new scheduler, and a `from_job`, deal leftover shards as attempt 0, so the reports do not show which job had one.
1281 stays, since its interval missed with no doubt, and this one covers.

Two histories give the same reports, all of attempt 0. In one, a worker is broken. In the other, the costly shards killed their first workers, the scheduler changed, and a new worker ran them.
`test_workers_that_got_only_a_tasks_hard_reruns_are_not_taken_for_proved_liars` in `tests/client/test_audit.py` is of that kind, and estimator 6, which trusts the deal, misses it.
So no change to pooling alone can fix this. Reports would have to say that they are first draws, which was not built.

**Test:** `tests/cli/test_render.py`. The open case is in `tests/known_issues/test_workers.py`.
