# Goals and stored files forgot their filters and questions

Found by an independent test of the connectors, run by a model: `clients-goal-compares-two-filters` and `clients-reported-filter-is-forgotten`.

**How it showed.** A job with lm-eval's lenient filter stopped as `better` than the same model under the strict one. So did one with other Inspect questions under the same default ids. And a gate passed a far worse model against a job that stored lm-eval's files.

**Cause.** A goal checked its baseline's names and reducer, and not what [4257](4257-three-leads-on-what-a-run-is.md) and [4250](4250-a-dropped-question-moved-later-ids.md) had taught `compare`. A job had a filter only if the connector had made it.

**Fix.** One function reads any job's filter, from the connector's `params` or from its files' plan. A new goal is refused unless `compare` would pair it with its baseline shard by shard. Only a submission asks that, so `verify` still accepts older results. `report` refuses another filter than the job's.

**Cost.** A job that names its default filter is refused against one that names none, unless that is `none`. Nothing in their `params` shows that they are the same (`again-verdicts-default-filter-by-name-refused`, and `tests/known_issues/test_verdicts.py`). The false verdicts were worse.

**Undone.** Stored files at first noted in `params` that their filter was the default. An independent test, run by a model, could then not submit a job of 0.14 again, or carry it on (`again-verdicts-stored-filter-cannot-carry-on`).

**Tests.** `tests/analysis/test_baselines.py`, `test_a_job_that_stores_files_keeps_their_filter` and `test_an_unfit_baseline_or_heir_is_refused`.
