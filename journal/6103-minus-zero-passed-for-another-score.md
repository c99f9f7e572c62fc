# Minus zero passed for another score

**Found by** an independent test of the columns of rollouts, run by a model. The script is `columns-minus-zero-false-conflict`.

**How it showed.** A whole report listed a score of -0.0, and a `from_job` took it over. When that rollout was sent again with the same score, its shard was flagged as conflicting for good.

**The cause.** `differs` in `_rows.c` compared the scores' bytes. A single rollout's -0.0 is packed as 0.0, and a listed one was not.

**The fix.** It compares numbers, and takes two missing scores as alike. Packing the listed ones likewise would have missed those that are stored already.

**The test** is `test_minus_zero_is_the_same_score_as_zero`.
