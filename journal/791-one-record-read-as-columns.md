# A task's record with two lists was read as a table

Found by an independent test of this release's fixes to files, run by a model (`files-one-record-read-as-columns`). 2.625 for
0.25. 0.5.1 did not have it.

**Cause.** Any two lists or objects of one size were columns.

**Fix.** Beside plain values they are columns only with a column of ids, or if those values just name the model.

**Test.** In `tests/formats/test_layouts.py`: `test_a_tasks_record_with_two_lists_is_no_table`.
