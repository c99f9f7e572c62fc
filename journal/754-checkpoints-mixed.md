# Two checkpoints were mixed under one model name

Found by an independent test of files, run by a model (`files-checkpoints-mixed`). Checkpoints that score 0 and 1 gave one
job of 0.5. `pool` mixed their logs too.

**Cause.** A model was known by its name alone.

**Fix.** `formats/settings.py` compares all arguments but those of speed and placement. A live job keeps only their
fingerprint, as they may hold secrets. `--one-model` settles a difference that changes no answer.

**Test.** In `tests/formats/test_same_run.py`: `test_another_run_does_not_join_the_job`,
`test_logs_of_two_checkpoints_are_refused`.
