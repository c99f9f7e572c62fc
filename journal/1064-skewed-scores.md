# Small samples of skewed scores missed on their long side

Found by an independent test of the statistics, run by a model: `numbers2-small-groups-skewed`, and a lead on heavy-tailed costs.

**Showed as:** groups of five covered 83%, and jobs of 30 to 200 costs 89 to 91%.

**Cause:** a sample that misses the tail has a low mean and a small spread at once.

**Fix:** `pooling/skew.py` lengthens only the long side, by the square of the mean's skewness. A few shards do not show their skew, so in a skewed job a small
group is also read as a gamma sample, with the coefficient of variation that all groups show.

**Considered and dropped:** borrowing the other groups' variance would give a quiet suite a noisy one's width. Growth that is linear in the skewness
would widen every mildly skewed job.

**Cost:** jobs with a handful of far events are up to 1.6 times as wide. [Heavier tails still miss](1067-open-figures.md).

**Test:** `a_small_group_of_skewed_scores` and `a_small_job_of_heavy_tailed_costs` in `tests/pooling/test_hard_cases.py`.
