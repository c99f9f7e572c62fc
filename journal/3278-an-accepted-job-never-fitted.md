# An accepted job never fitted

Found by an independent test of the listed bugs, run by a model: `listed-K18-accepted-job-never-fits`.

**How it showed.** At the least limit, a lone job of 40,000 rollouts with `uri`s got `unavailable` until its deadline.

**Cause.** No job could pass twice the limit, which there is 13 MB.

**Fix.** The oldest job may always take 64 MB, which is within what a node sets aside for each reducer. A lone job that needs more than that and more than twice the limit still stalls, since a spec does not foretell its `uri`s.

**Test.** `tests/reducer/test_rollout_memory.py`. What remains is in `tests/known_issues/test_calls.py`.
