# A job waited for memory for ever

Left open by entry 3278, from an independent test of the listed bugs, run by a model: `listed-K18-accepted-job-never-fits`.

**How it showed.** A lone job whose `uri`s needed over twice the limit got `unavailable` until its deadline, and was told to wait for other jobs.

**Cause.** Replicas had one answer for a job that had to wait its turn and for one that could never fit.

**Fix.** If the oldest job would not fit even alone, its replicas say that it has no room. A reducer that fails to save rows for that reason refuses their next try as `invalid`, before any replica has it, and says what to leave out. The job then finishes with bare scores. A scheduler cannot ask a worker for that, so it saves the score without its `uri`.

**Not done.** A spec does not foretell its `uri`s. Refusing at the submit by their greatest length would refuse two million rollouts even at the default limit. Dropping a team's `uri` in silence would lose what was called saved.

**Test.** `tests/reducer/test_rollout_memory.py`.
