# A few workers' occasional unit bugs vouched for each other

Found by an independent test of the statistics, run by a model.

**Showed as:** three of 500 workers sent half of their shards in milliseconds, and the estimate was far off in 31 of 100 jobs.

**Cause:** each had an ordinary report, so each had a vote, and three votes raise the fence.

**Fix:** votes past 30 or 300 typical distances do not count if far more of their workers have two such reports than chance gives. The test is monotone, so the bound runs it strict and lenient. Now 0 of 100 are off, also with 5 or 30 such workers. With ten workers and 30% of their shards, 8 of 100 still are: few of them repeat, as with honest rare tasks. The interval holds both readings, and
[journal 1067](1067-open-figures.md) has the two worlds.

**Test:** `test_a_few_workers_that_sometimes_send_the_wrong_unit_do_not_vouch_for_each_other` in `tests/pooling/test_figures.py`
