# Precision that was clipped for its distance had no flag

A lead from an independent reading of the estimator, by a model.

**Showed as:** a far report's claim was lowered to 16/d² in the estimate, and `precision_clipped` lacked it.

**Cause:** the flag knew only the cap.

**Fix:** where the estimate follows the mean by precision, every claim that was lowered is flagged, also a claim of no spread.

**Test:** `test_a_claim_that_is_lowered_for_its_distance_is_flagged` in `tests/pooling/test_figures.py`
