# Renumbered jobs were paired off by one

Found by an independent test of the fixes to pairing, run by a model: `third-tasks-renumbered-jobs-pair-off-by-one`.

**How it showed.** Two Inspect jobs asked the same questions, one with default ids and one with ids from 0. Equal scores gave 20 changed tasks in 39 pairs.

**Cause.** Their digests showed that each shard asked the same, and they were then paired by name all the same.

**Fix.** Such jobs pair by shard.

**Test.** `test_jobs_with_default_ids_pair_as_their_logs_do`.
