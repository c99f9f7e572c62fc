# One log of an eval set could not be reported alone

Found by an independent test of files, run by a model (`files-inspect-task-args-part-refused`). "The job has no shard named
'1'".

**Cause.** A task's name had only the arguments in which the logs at hand differed.

**Fix.** A log takes the longest of its names that the job knows, and may lack the job's first metric.

**Test.** In `tests/formats/test_same_run.py`: `test_the_arms_of_one_run_are_groups_that_may_be_reported_one_at_a_time`.
