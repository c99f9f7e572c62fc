# Errors that were not the agent's scored zero

Found by an independent test of the clients and connectors, run by a model. Each job had `score_on_error=0`.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `clients-grader-key-scores-zero` | A true 0.80 was final at 0 | A grader loads at its first score, inside the sample | Inspect's `PrerequisiteError`, and a provider's 401, are the worker's errors |
| `clients-full-log-dir-scores-zero`, `clients-one-sample-zeroes-its-log` | Sound samples beside a failed log scored 0 | Inspect cancels them, and that passed for their own error | A cancelled sample, or an evaluation that ends under one, gets no declared score |
| `clients-bad-return-scores-zero` | A pass with a NaN cost scored 0 | The worker's refusal passed for the function's error | It is a failure with no declared score |

Any other error of a scorer still earns the declared score, since the agent's output may have caused it.

**What failed.** Under `max`, a second epoch's error gives the declared score to a sample whose first epoch passed. That is what the job declared for a rollout that raises, and the manual now says so.
We tried to withhold it once an epoch had a score. An independent test found that hard samples then dropped out, and their job stayed open (`again-tasks-reduced-error-never-scored`), so we undid that.

**Tests.** `test_a_key_that_is_first_needed_within_a_sample_is_the_workers_error`, `test_what_is_no_score_is_a_failure_that_earns_no_declared_score`, and `tests/harnesses/test_inspect_stages.py`.

Entries 4300 and 4301 fix what this one left open.
