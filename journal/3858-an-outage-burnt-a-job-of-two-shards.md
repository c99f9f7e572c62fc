# An outage burnt a job of two shards

Seen once by an independent test of the connectors and workers, run by a model. It has no script.

**How it showed.** In a job of one or two shards of 300 rollouts, an outage of 30 s lost 612 and 1,070 draws in virtual time, and rollouts were given up.

**Cause.** An outage showed only when three shards failed in a row, since one bad shard fails in every rollout.

**Fix.** A shard that has a score is not bad, so the first failure of each of its rollouts counts too.

**What failed.** A trial always ran a shard's first rollout. If that one always fails, the outage never ended, as an independent test found (`again-tasks-bad-rollouts-pass-for-outage`; `test_rollouts_that_always_fail_beside_sound_ones_are_given_up`). A trial now runs one that has a score.

**What is left.** Before its first score, a job of two shards in an outage looks like one of two bad shards.

**Test.** `test_an_outage_costs_a_job_of_few_long_shards_no_score`.
