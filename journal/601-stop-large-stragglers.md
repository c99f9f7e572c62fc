# A job stopped as better when its large shards were slow

Found by an independent test of the statistics, run by a model. Script: `numbers-stop-large-stragglers`.

**Showed as:** a final `better` for a true difference of -0.016.

**Cause:** a look weighed its stragglers by their number.

**Fix:** a straggler weighs what it does in the baseline. See [One set of readings](600-one-set-of-readings.md).

**Test:** `a_look_whose_stragglers_are_large` in `tests/pooling/test_hard_cases.py`
