# A misspelt filter scored zero

Found by an independent test of the connectors, run by a model: `clients-lm-eval-wrong-filter-scores-zero`.

**How it showed.** An lm-eval worker had a `filter_name` that its task lacks. With `score_on_error=0` and one document a shard, a true 0.67 was final at 0.

**Cause.** The connector's own refusal of a filter or a metric passed for the rollout's error.

**Fix.** Both are the worker's errors, which earn no declared score.

**Test.** `test_a_misspelt_filter_is_the_workers_error`.
