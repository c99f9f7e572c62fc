# A data frame's labels were taken for scores

Found by an independent test of the clients, run by a model (`clients-dataframe-labels-as-scores`). Jobs were final at 0.0, where the
scores' mean was 0.75.

**Cause.** Iterating over a frame gives its columns' labels.

**Fix.** `report_scores` and the worker refuse a frame, and say what to give.

**Test.** `tests/client/test_what_is_a_score.py`.
