# A live run was carried on by an agent with more attempts

**Found by** an independent test of the connectors, run by a model, as a lead with no script. The test below shows it on a cluster.

**How it showed.** A job begun with `basic_agent(max_attempts=1)` was resumed with 2, and would have mixed both.

**Cause.** The fingerprint of [1405](1405-a-resume-with-other-settings.md) reads the log's plan. That lists a chain's steps, and not the arguments from which they were made.

**Fix.** `params` has a fingerprint of the solver's own arguments. Older jobs lack it, and go on. Two logs of such runs are alike in their headers, unless the task's arguments differ, so `pool` cannot tell them apart.

**Test:** the cases with an agent of `test_only_the_same_run_carries_a_job_on`, in `tests/formats/test_inspect_live.py`.
