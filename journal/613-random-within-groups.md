# A random deal convicted a declared suite's workers

Found by an independent test of the statistics, run by a model. Script: `numbers-random-within-groups-cuts-suite`.

**Showed as:** the harder suite was dropped, 7 standard errors off.

**Cause:** `assignment="random"` skipped the step in which groups excuse workers, though it means random within a group.

**Fix:** that step always runs. Only patterns of ids are skipped. **Cost:** with groups and a tenth of the workers cut, `clip_bound` went from 1 to 5 standard errors to 30 to 41, since one report may now excuse a worker. With nobody cut it is unchanged, and estimates and intervals hardly moved (10 set-ups of 50 jobs).

**Test:** `test_a_suite_dealt_at_random_to_its_own_workers_counts` in `tests/pooling/test_figures.py`
