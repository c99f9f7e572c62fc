# compare had no reading for a clipped n

Found by an independent test of the statistics, run by a model. Script: `numbers-compare-ignores-clipped-n`.

**Showed as:** "B is higher" where it was lower over all rollouts.

**Cause:** only the clipped size was kept, and the doubt was read as dropping those shards.

**Fix:** see [One set of readings](600-one-set-of-readings.md). A look's room for unmet tasks uses the unclipped size too.

**Test:** `a_comparison_with_a_clipped_n` in `tests/pooling/test_hard_cases.py`
