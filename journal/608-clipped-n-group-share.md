# With groups, a clipped n had no room

Found by an independent test of the statistics, run by a model. Script: `numbers-clipped-n-group-share`.

**Showed as:** an interval 10 standard errors off, with no doubt shown.

**Cause:** the reading restored the n within its group, and kept the group's clipped share.

**Fix:** [Each reading has its own shares](607-shares-by-reading.md). Under that reading a missing shard may be as large too.

**Test:** `a_suite_whose_n_is_clipped` in `tests/pooling/test_hard_cases.py`
