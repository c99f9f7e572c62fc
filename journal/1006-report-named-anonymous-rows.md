# `clippool report` made each command a worker

**Script:** `files2-report-names-anonymous-rows`. **Found by** an independent test of files, run by a model.

**How it showed.** Ten honest files with no `worker` column, sent one by one, gave 0.702 and a suspect, where `pool` gave 0.663. Six false claims in one file
were cut by `pool`, and counted by the job.

**Cause.** Such rows took a reporter's default name, the host and process id, and the estimator judged them together.

**Fix.** They go with no worker, unless `--worker` names one. **Test:** `tests/cli/test_anonymous_rows.py`.
