# A row's own id hid a rerun

Found by an independent test of this release's fixes to files, run by a model (`files-shard-by-keeps-replaced-rows`). 0.25
for 0.5, with `--shard-by id --repeats last`. 0.5.1 did not have it.

**Cause.** The column that `--shard-by` displaced was always part of a rollout's key.

**Fix.** It is not if the shard is itself a task, if none of its values has two epochs, or if it is no task id and its
further values are all appended.

**Test.** In `tests/formats/test_rivals.py`: `test_an_id_or_prompt_that_is_new_in_a_rerun_does_not_hide_it`.
