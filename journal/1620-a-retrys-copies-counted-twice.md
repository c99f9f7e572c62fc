# `--repeats rollouts` counted a retry's copied samples twice

**Found by** an independent test of the connectors, run by a model.

**How it showed.** It was a lead from reading the code, and the test confirmed it.

**Cause.** The option counted every log, and a retry's log has copies of the samples that had finished.

**Fix.** The logs of one `task_id` are one run.

**Test:** `test_the_samples_that_a_retry_copied_are_no_further_rollouts` in `tests/formats/test_inspect_resumes.py`.
