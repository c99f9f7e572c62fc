# A `job` column put tasks in the wrong shards

Found by an independent test of files, run by a model (`files-job-column-wrong-shards`). Two suites' scores were swapped.

**Cause.** The spec was read only for `--job`.

**Fix.** Each job's rows take [the same path](750-lm-eval-parts-wrong-shards.md). Cost: one read of each job, and a second of
the files.

**Test.** In `tests/formats/test_parts.py`: `test_rows_with_a_job_column_go_by_each_jobs_own_names`.
