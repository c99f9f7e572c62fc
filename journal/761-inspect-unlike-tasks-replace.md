# Different Inspect tasks were taken for reruns

Found by an independent test of files, run by a model (`files-inspect-unlike-tasks-replace`). Two arms of 0.8 and 0.2 gave
0.2.

**Cause.** A task was known by its name and arguments.

**Fix.** `formats/inspect_tasks.py` tells apart the tasks of one run or eval set. Separate runs with another solver, dataset
or inputs are refused until `--repeats` says.

**Test.** In `tests/formats/test_same_run.py`: `test_the_arms_of_one_run_are_groups_that_may_be_reported_one_at_a_time`,
`test_another_task_under_one_name_is_not_taken_for_a_rerun`.
