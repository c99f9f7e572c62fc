# compare ignored the range where pairs agree

Found by an independent test of the statistics, run by a model. Script: `numbers-compare-ties-ignore-range`.

**Showed as:** an interval 100 times too narrow on a scale of 0 to 100.

**Cause:** it read the range from a field that only a job with missing scores has.

**Fix:** each side carries its range, or else that of its scores.

**Test:** `a_comparison_whose_pairs_agree_on_another_scale` in `tests/pooling/test_hard_cases.py`
