# A seeded list's scores were shuffled

An independent test of the leader, run by a model, found it (`leader-seeded-list-scores-swap-rollouts`). Seven rollouts in eight showed another's score.

**Cause.** A call that serves only part of its shard shuffles its list, which may be in the order of finishing. A seeded job's checks are such calls, so all of its calls were shuffled to agree with them.

**Fix.** A seeded job has promised the same list in every call, so none of its calls shuffles.

**Test.** `test_a_seeded_lists_scores_stay_with_their_rollouts`.
