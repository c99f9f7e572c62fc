# An unfit worker scored zero

Found by an independent test of the connectors, run by a model: `harness-inspect-unfit-worker-scores-zero`.

**How it showed.** Workers lacked the provider's key, or had an older dataset. With `score_on_error=0`, a true 1 was final at 0.00, in 0 to 0.02.

**Cause.** The error of a load was raised inside the next rollout, where it passed for the agent's.

**Fix.** An error from loading, from checking the job, or from before Inspect starts the sample is marked as the worker's. The attempt then fails as a generator's set-up does, with no declared score. That holds for shard functions and lm-eval too.

**What it missed.** An independent test found two more. A sandbox that cannot be made is the sample's error to Inspect (`again-tasks-no-sandbox-scores-zero`). And a trial or a replay that failed before it began still got the declared score, which ended an outage and used up attempts (`again-tasks-failed-trial-passes`).

**Tests.** `test_a_sandbox_that_cannot_be_made_is_the_workers_error`, `test_a_trial_that_fails_before_its_rollout_begins_ends_no_outage`, `test_only_an_error_of_a_sample_that_began_may_get_the_declared_score` and `test_a_load_that_fails_tells_its_job_that_no_rollout_began`.
