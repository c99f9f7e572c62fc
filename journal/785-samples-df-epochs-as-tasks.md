# Each epoch of a data frame was a task

Found by an independent test of files, run by a model (`files-samples-df-epochs-as-tasks`). A standard error of 0.071 for
0.167.

**Cause.** `sample_id` is new in each epoch, and was preferred to `id`.

**Fix.** Where no id has two epochs, a task column that repeats names the shards.

**Test.** In `tests/formats/test_layouts.py`: `test_an_id_that_is_new_in_each_epoch_names_no_task`.
