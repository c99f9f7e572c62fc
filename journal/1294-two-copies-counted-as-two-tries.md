# Two copies that failed together counted as two tries

**Found by** a model's run of `python -m benchmarks.scheduling fleets 1000`, at seed 387. It was seen only in virtual time.

**How it showed.** Under `replicate:2`, a shard was given up after two rounds of failures in an outage of 5 s.

**Cause.** A copy that was dealt just before its rival failed, at the same reading of the clock, counted as a retry. 0.7.0 has that rule too, but its timing in this fleet differs.

**Fix** (`scheduler/retries.py`). A failure counts only if its attempt began strictly after the last one that counted. A real retry always does, since it waits.

**Test:** `tests/scheduler/test_races.py`.
