# `compare B A` did not mirror where every pair tied

**Found by** an independent test of the estimator, run by a model, in 3 of 4,576 random jobs.

**How it showed.** One order gave -0.101 to 0.161, and the other -0.089 to 0.174.

**Cause.** The differences are pooled by worker with the sign that makes their total positive. Zeros have none, and passed for pass rates, so a group that one worker ran got room up to +1 in either order.

**Fix.** Pairs that all tie show no disagreement among workers, and are not pooled. Where they only sum to 0, the first that differs gives the sign.

**Test:** `test_a_comparison_mirrors_where_every_pair_ties`.
