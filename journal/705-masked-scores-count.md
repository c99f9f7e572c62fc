# Masked values counted as 0

Found by an independent test of the clients, run by a model (`clients-masked-scores-count`). A job was final at 0.592, where its scored
shards had 0.789.

**Cause.** `np.asarray` drops a mask, in `report_many` and in `pool`.

**Fix.** Both read columns through `model/arrays.py`, where a masked value is NaN. A masked or `pd.NA` rollout is unscored. Text as a list
of scores, times, and a mask as shard ids are refused.

**Test.** `tests/client/test_what_is_a_score.py`.
