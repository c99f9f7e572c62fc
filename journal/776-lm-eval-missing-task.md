# A folder that lacked a task read as complete

Found by an independent test of files, run by a model (`files-lm-eval-missing-task`). 1.0 for 0.5.

**Cause.** The results' tasks were not checked against the files.

**Fix.** Such a folder is refused unless `--shards` is given. Files that are named get a note.

**Test.** In `tests/formats/test_layouts.py`: `test_a_folder_that_lacks_a_tasks_samples_is_not_complete`.
