# `--repeats` did nothing beside `attempt`

Found by an independent test of files, run by a model (`files-repeats-ignored-with-attempt`). 0 and 0 for 1 and 0.5.

**Cause.** The lowest attempt always won.

**Fix.** See [the rule for rivals](756-worker-column-drops-rollouts.md).

**Test.** In `tests/formats/test_rivals.py`: `test_a_second_run_with_no_rollout_ids_must_be_explained`.
