# Percent scores near the top were proved false

Found by an independent test of the statistics, run by a model. Script: `numbers-percent-near-top-cut`.

**Showed as:** 59.8 for a mean of 63.85, with 101 honest workers named.

**Cause:** a tiny spread was excused only near 0 and 1, whatever the range.

**Fix:** the ends are the declared range's, or else 0, 1 and 100. Flags and `interval_these_tasks` had the same fault. Pass rates in percent now have an evident range too. Two or three rollouts get their allowance for luck near an end as well, where honest workers were named in 4 of 40 jobs.

**Test:** `scores_that_saturate_on_another_scale` in `tests/pooling/test_hard_cases.py`, and `test_a_change_of_scale_moves_every_figure_alike`
