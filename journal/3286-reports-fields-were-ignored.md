# Reports' fields were ignored

Found by an independent test of the clients, run by a model, as a lead with no script.

**How it showed.** `/v1/reports` ignored a report's `worker`, and an `attempt` beside `reports`, so a rerun counted as a nameless first draw. It also dropped `scores` that came alone.

**Cause.** Unknown fields were skipped.

**Fix.** A report's `worker` and `scores` are kept, and an unknown field is refused.

**Test.** `tests/promises/test_nothing_dropped.py`.
