# Long shard names were not found

Found by an independent test of files, run by a model (`files-long-shard-names-refused`). A name of 122 characters was
refused.

**Cause.** Only the shortened form was looked up.

**Fix.** Both forms are.

**Test.** In `tests/formats/test_parts.py`: `test_rows_with_a_job_column_go_by_each_jobs_own_names`.
