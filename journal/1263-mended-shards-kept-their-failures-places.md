# Shards that had reported kept their places among a job's failures

**Found by** an independent test of limits, run by a model: `bounds5-failures-past-100000-dropped`. 0.7.0 has it too.

**How it showed.** 100,000 shards failed once and then reported. The failure of the one missing shard got 202, and the result did not list it.

**Cause.** A job keeps the failures of 100,000 shards. Those of shards that had reported were hidden, but still counted.

**Fix** (`protocol/failures.py`). They give up their places when room is needed. They could never show again, since the redo that voids a report also drops its shard's failure.

**Still open.** While 100,000 shards are failed and missing, a further one's failure is dropped. All of a job's failures travel in one message and one result, so lifting the limit needs a new message. That was not tried.

**Test:** `tests/reducer/test_many_failures.py`. The open case is in `tests/known_issues/test_bounds.py`.
