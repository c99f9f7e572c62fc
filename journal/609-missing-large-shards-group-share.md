# Missing large shards could not raise their group's share

Found by an independent test of the statistics, run by a model. Script: `numbers-missing-large-shards-group-share`.

**Showed as:** 0.663 to 0.721 for a mean of 0.593.

**Cause:** groups were combined by the sizes seen.

**Fix:** the shares are taken after the missing shards are filled in. See [Each reading has its own shares](607-shares-by-reading.md).

**Test:** `a_suite_whose_large_shards_are_missing` in `tests/pooling/test_hard_cases.py`
