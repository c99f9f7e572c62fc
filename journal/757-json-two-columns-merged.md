# Two JSON keys for one column were merged

Found by an independent test of files, run by a model (`files-json-two-columns-merged`). `task_id` with `sample_id` gave a
standard error of 0.075 for 0.167, and `scores` hid `score`.

**Cause.** The first key of a record won.

**Fix.** A record with both is refused, and `--shard-by` or `--metric` chooses.

**Test.** In `tests/formats/test_layouts.py`: `test_two_keys_for_the_score_must_be_chosen_from`,
`test_two_keys_for_the_task_must_be_chosen_from`.
