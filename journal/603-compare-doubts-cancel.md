# compare's doubts cancelled

Found by an independent test of the statistics, run by a model. Script: `numbers-compare-doubts-cancel`.

**Showed as:** "B is lower" for one model run twice, with a tenth of B's workers broken.

**Cause:** one reading restored the cut suspects and dropped the counted ones together.

**Fix:** it uses the job's own readings. See [One set of readings](600-one-set-of-readings.md).

**Test:** `a_comparison_with_suspects_both_cut_and_counted` in `tests/pooling/test_hard_cases.py`
