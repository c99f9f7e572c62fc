# A job that was read again failed its scheduler

An independent test of a record under faults, run by a model, found it (`history-reread-job-fails-scheduler`).

**Cause.** A record that named a row past the end of the shrunken table of jobs was looked up in the last row, which the same job had just taken.

**Fix.** Such a row has no job.

**Test.** `test_a_record_of_a_row_past_the_end_of_the_jobs_table_is_not_current`.
