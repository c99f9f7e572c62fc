# A grader's missing verdict scored as an error

Found by an independent test of the connectors, run by a model: `clients-no-score-counts-as-error`.

**How it showed.** A grader's reply had no verdict, so Inspect gave NaN and raised nothing. With `score_on_error=0`, those right answers counted as 0, and were never graded again.

**Cause.** The worker raised for a sample with no score, and that passed for the sample's own error.

**Fix.** A rollout earns the declared score only if each epoch that failed has an error of its own. Otherwise it is retried, as it is in a job that declares none.

**Test.** `test_a_sample_that_has_no_score_and_raised_nothing_earns_no_declared_score`.
