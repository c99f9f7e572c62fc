# `--group-by` merged the tasks of two suites

Found by an independent test of files, run by a model (`files-group-by-merges-suites`). 0.7 for 0.625.

**Cause.** The `suite` column was no longer read.

**Fix.** It still keeps apart tasks that share a name.

**Test.** In `tests/formats/test_rivals.py`: `test_suites_keep_their_tasks_apart_under_another_grouping`.
