# A wrong count filled a reducer's memory

**Found** by an independent test of the guards and limits, run by a model (`guards-worker-started-eats-memory`).

**How it showed.** News with `started` at 2**31 - 1 took gigabytes.

**Cause.** A shard of no stated size got one lost draw for each claimed start.

**Fix.** Over 1,000 of them are one loss of the whole shard there. An attempt that claims to begin past its shard's end is stopped.

**Test.** `tests/scheduler/test_bad_news.py`.
