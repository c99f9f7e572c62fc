# Shards that had reported kept their places among a job's failures

**Found by** an independent test of limits, run by a model: `bounds5-failures-past-100000-dropped`. 0.7.0 has it too.

**How it showed.** 100,000 shards failed once and then reported. The failure of the one missing shard got 202, and the result did not list it.

**Cause.** A job keeps the failures of 100,000 shards. Those of shards that had reported were hidden, but still counted.

**Fix** (`protocol/failures.py`). They give up their places when room is needed. They could never show again, since the redo that voids a report also drops its shard's failure.

While 100,000 shards were failed and missing, a further one's failure was still dropped, until [1525](1525-failures-past-the-limit-were-dropped.md).

**Test:** `tests/reducer/test_many_failures.py`.
