# `--where` dropped the rows under a merged cell

A lead of an independent test of files, run by a model. It has no script.

**How it showed.** Only the first row of each suite was pooled.

**Cause.** A merged cell is saved as one value and then blanks.

**Fix.** A column that has that pattern is refused. A column that marks only a few rows still works.

**Test.** `test_where_does_not_drop_the_rows_under_a_merged_cell` in `tests/formats/test_unlike_rows.py`.
