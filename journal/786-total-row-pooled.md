# A `Total` row was pooled as a task

Found by an independent test of files, run by a model (`files-total-row-pooled`). A pass rate of 1.46.

**Cause.** Only the first filled cell of the last rows was looked at, for four labels.

**Fix.** `formats/totals.py` also finds labelled rows that hold the sum or mean of those above. A label alone will not do, as
coding tasks are named `sum` or `mean`.

**Test.** In `tests/formats/test_layouts.py`: `test_a_row_that_sums_up_the_others_is_no_task`,
`test_a_task_may_be_named_like_a_summary`.
