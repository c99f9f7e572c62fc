# A masked Gym rollout with no indices counted as 0

No script. A lead from an independent test of published files, run by a model.

**Cause.** Only Gym's reader knew `mask_sample`, and it needs the `_ng_` indices.

**Fix.** Any plain table with that column, or `_ng_failure_class`, has those rows unscored, with a note.

**Test.** `test_a_masked_gym_rollout_with_no_indices_is_unscored`.
