# Two faults that the new readings brought

Found by an independent test of the changes to the estimator, run by a model. Neither was in a release.

**`numbers-quiet-zero-inside-range-cut`.** Honest scores near 0 were proved false under a range of -1 to 1, since the range's ends had replaced
0 and 1. Now both count. So a change of scale moves the figures alike, except that a tiny spread next to 0 or 1 is always believed.
Test: `test_scores_that_saturate_at_0_or_1_inside_a_wider_range_count` in `tests/pooling/test_figures.py`.

**`numbers-compare-suite-per-worker`.** With one worker for each suite, `compare` missed a gain of 0.2 on every task. A reading that disbelieved
a whole group let its difference be anything. Now it differs as the other groups do, as a single pair already does within its group. One broken worker
still gives no verdict. A group that the likelier reading cuts may still be anything.
Test: `test_suites_that_one_worker_each_ran_give_a_verdict_only_if_they_agree` there.
