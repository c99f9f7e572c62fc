# A quantile of a few tasks was too sure

Found by `benchmarks.awkward`, which a model wrote. One of its 352 figures, a median in a group of four, covered 91% of 400 runs.

**How it showed.** With tasks whose ten rollouts are nearly alike, the 95% interval of a p90 covered 59% of 400 runs on 8 tasks, and 74% on 12. That of a median covered 77% on 3 tasks.

**Cause.** Past the highest score every task agrees, and the share of rollouts up to there allowed for only 1.5 tasks that differ. Eight tasks all lie under the true p90 in 43% of runs.

**Fix.** That share allows for an unseen task, as a bounded mean does. Those cases now cover in all of 200 runs.

**Cost.** A p90 of under 36 tasks, or a median of under 6, has an open end, unless the metric has a range. No closed end could be right: fewer tasks all lie on one side in over 2.5% of runs.

**An older test.** `test_a_quantiles_end_has_the_scatter_that_its_lost_draws_may_have` ordered two ends that were each rounded outward, which held by chance. It now turns the rounding off, and asks for equal ends.

**Test.** `test_a_quantile_of_a_few_tasks_allows_for_others_beyond_them`.
