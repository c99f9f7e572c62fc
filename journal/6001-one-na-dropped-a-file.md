# One NA dropped a whole file

An independent test of the readers of files, run by a model, found it (`field-unscored-cell-drops-file`). 0.57 read as 0.80 at full coverage.

**Cause.** The test for a pass/fail column allowed only an empty cell as a blank. The file then had "no scores", and such files are left out of a folder.

**Fix.** That test takes the blanks that the reader of numbers takes, and lists of verdicts. A file that has the others' column of scores, with a cell such as `0.5` or `error` in it, is now refused by name.

**Tests.** `test_a_cell_with_no_verdict_is_a_missing_rollout` and the next two in `tests/formats/test_left_out_files.py`.
