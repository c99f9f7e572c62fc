# A task's tests were pooled in place of its score

Found by an independent test of this release's fixes to files, run by a model (`files-task-details-read-as-tasks`). 0.81 for
0.25. 0.5.1 did not have it.

**Cause.** Only `task_id` and `shard` marked a task.

**Fix.** Any task id does, and among several files an `id` or `name`. A file with no such sign, among several, is refused.

**Test.** In `tests/formats/test_layouts.py`: `test_a_tasks_own_score_counts_and_not_those_of_its_tests`.
