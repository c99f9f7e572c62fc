# `clippool report` miscounted unscored rollouts

Found by an independent test of the clients, run by a model (`clients-report-verb-unscored`). With a token that cannot read the job, a job
under its minimum closed final.

**Cause.** The verb did not say which metric its `unscored` was of. [401](401-unscored-of-the-first-metric.md) mended only `report_scores`.

**Fix.** It names the metric, and the node recounts.

**Test.** `test_the_report_verb_counts_unscored_for_the_jobs_first_metric` in `tests/client/test_what_is_a_score.py`.
