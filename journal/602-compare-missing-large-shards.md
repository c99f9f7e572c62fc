# compare weighed missing shards by their number

Found by an independent test of the statistics, run by a model. Script: `numbers-compare-missing-large-shards`.

**Showed as:** "B is higher" when B lacked its 36 large shards, and was lower.

**Cause:** missing pairs got their share by count, and the others by rollouts.

**Fix:** see [One set of readings](600-one-set-of-readings.md).

**Test:** `a_comparison_that_lacks_the_large_shards` in `tests/pooling/test_hard_cases.py`
