# Two slips in `compare`

**Unpaired, with large shards missing.** A lead of an independent test of the statistics, run by a model: it covered 68% where they all scored the least.
It took 1.96 standard errors of each job's margin for chance, and added those in quadrature. But only the scored share of a job has any chance error, so
part of the room for the missing was shrunk too. Now that share is read from the interval's width and `missing_range`.
Test: `an_unpaired_comparison_whose_missing_shards_scored_the_least` in `tests/pooling/test_hard_cases.py`, which went from 82% to 98%.

**`own_scores`.** Found by the model that mended the workers, through a test that failed now and then. Pairs tested the workers of a job whose scores are
its own, so a verdict's interval could depend on who ran what. Such a job's side now has no workers.
Test: `test_who_ran_a_teams_own_scores_does_not_bear_on_a_comparison` in `tests/pooling/test_figures.py`.
