# A sample's number passed for the task

An independent test of the readers of files, run by a model, found it (`field-sample-number-taken-for-task`). With the columns `id` and `sample_id`, the interval was a third of its width, and a tie was a clear win.

**Cause.** `sample_id` is a standard heading, and only headings such as `problem_id` were looked at as its rivals.

**Fix.** If the task's heading is a loose one, and another likely id crosses it, the file is refused until `--column task=` chooses. So is a file whose `sample_id` is new in each row while `id` repeats.

**Tests.** `test_two_ids_that_cross_are_refused_until_one_is_chosen` and the next in `tests/formats/test_left_out_files.py`.
