# A closing average was pooled, and a task named `all` was dropped

Found by an independent test of this release's fixes to files, run by a model (`files-totals-rule-misses-and-drops`). Each
moved a small file's mean. 0.5.1 did not have it.

**Cause.** Labels beside an id or a usual epoch were passed over, and a mean of two rows to one digit was proof.

**Fix.** A lone label counts there too. A mean above the last row must be of four rows, and nearly exact.

**Test.** In `tests/formats/test_layouts.py`: `test_a_closing_average_is_no_task_whatever_is_beside_it`,
`test_a_task_is_no_summary_for_its_name_and_a_chance_figure`.
