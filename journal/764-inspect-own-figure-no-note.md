# No note where a task's own figure is no mean

Found by an independent test of files, run by a model (`files-inspect-own-figure-no-note`). 31.67 beside the log's median of
25.

**Cause.** Only `accuracy` and `mean` were compared, and only in a lone log.

**Fix.** Each task whose first figure is no mean gets a note with that figure.

**Test.** In `tests/formats/test_same_run.py`: `test_a_figure_that_is_no_mean_gets_a_note`.
