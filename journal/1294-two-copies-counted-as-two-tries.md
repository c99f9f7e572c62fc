# Two copies that failed together counted as two tries

**Found by** a model's run of `python -m benchmarks.scheduling fleets 1000`, at seed 387. It was seen only in virtual time.

**How it showed.** Under `replicate:2`, a shard was given up after two rounds of failures in an outage of 5 s.

**Cause.** A copy that was dealt just before its rival failed, at the same reading of the clock, counted as a retry. 0.7.0 has that rule too, but its timing in this fleet differs.

**Fix** (`scheduler/retries.py`). A failure counts only if its attempt began strictly after the last one that counted. A real retry always does, since it waits.

0.8.0 still listed as open that each copy's failure costs an attempt. It does not: in 400 random fleets with a fault of 3 or 5 s, no job under `replicate:2` or `replicate:3` lost a shard.

**Test:** `tests/scheduler/test_races.py`, and `tests/scheduler/test_failures.py` for copies that fail one after another.
