# A late list of lost draws was left out of a `from_job`

No script. A lead from an independent test of the SDK, run by a model.

A rollout's `pending` start came after its score had closed the job. The next job took the rollout for a first draw, so `redrawn` was one short.

**Cause.** `from_job` dropped every late row of a complete shard.

**Fix.** In a job with no task it keeps the lists of losses. They then apply as they would have before the close: only to a rollout that gave no list of its own.

**Test.** `test_a_late_list_of_lost_draws_counts_in_the_next_job_unless_the_rollout_gave_its_own`.
