# A group with no pass was too sure

Found by an independent test of the statistics, run by a model. Script: `numbers-group-of-zeros-too-sure`.

**Showed as:** 0 to 0.001 for 0 passes in 200.

**Cause:** with no range, an unseen pass was worth the job's median score.

**Fix:** it is worth what the other rollouts show: their mean squared distance from the group's score over their mean distance. That is exact for scores of two values, on any scale.

**Test:** `a_group_with_hardly_a_pass_and_no_range` in `tests/pooling/test_hard_cases.py`
