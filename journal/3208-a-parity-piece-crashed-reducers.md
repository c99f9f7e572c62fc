# A parity piece crashed reducers

**Found** by an independent test of the guards and limits, run by a model (`guards-parity-piece-crashes-reducer`).

**How it showed.** One message with 5,000 nested lists stopped each reducer that got the job.

**Cause.** The decoder let `RecursionError` through, and any error in a scheduler stopped its reducer.

**Fix.** Such news is dropped. An error in one job's scheduler drops that job for 2 s, after which it is read again, and one in a matcher starts a new matcher. Each is logged, and counted in `clippool_contained_errors_total`. The tests set `CLIPPOOL_STOP_ON_ERROR`, so they still fail on one.

**Test.** `tests/scheduler/test_bad_news.py`, `tests/scheduler/test_contained_errors.py` and `tests/reducer/test_scheduler_errors.py`.
