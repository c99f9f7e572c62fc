# `1.000` among semicolons was read as 1

A lead of an independent test of files, run by a model. It has no script.

**How it showed.** The scores 1.000, 2.000 and 750 were read as 1, 2 and 750.

**Cause.** A file with no comma was taken to have decimal points, though spreadsheets save with semicolons where a point marks thousands.

**Fix.** Such a file is refused unless some cell proves the point.

**Test.** `test_points_that_may_mark_thousands_are_refused_among_semicolons` in `tests/formats/test_unlike_rows.py`.
