# An aborted Inspect run closed its job

**Found by** an independent test of the clients and connectors, run by a model: `sdk8-error-closes-live-job`.

**How it showed.** One sample's error cancelled the slow ones, and the job went final at 1.00 for 0.91.

**Cause.** `run` closed any job that had `min_coverage` of its shards.

**Fix.** It closes one only after a run that ended well, and if every metric has that coverage.

**A first version,** as an independent test of it by a model showed (`sdk9-continue-on-fail-never-closes`), never closed after an error, even if every sample had run. Now only a missing shard that was cut off keeps the job open.

**Test:** `test_an_aborted_run_leaves_its_job_open_for_the_samples_that_it_cut_off` in `tests/formats/test_inspect_resumes.py`.
