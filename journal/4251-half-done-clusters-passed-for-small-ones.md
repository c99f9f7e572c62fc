# Half-done clusters passed for small ones

Found by an independent test of the connectors, run by a model: `clients-uneven-clusters-final-when-partial`.

**How it showed.** An Inspect run with clusters of two and three samples was killed after the first of four epochs. At its deadline the job was final, with 99% coverage.

**Cause.** Such a job has only `max_rollouts_per_shard`, so a shard is taken to end at its last known rollout. The connector knew each size, and had no way to say it.

**Fix.** A pending rollout may have an empty list of lost draws, which only says that it is planned. The connector posts one for a shard's last rollout before any of them starts, and for each shard that it carries on. The job must have been accepted in format 13, since an earlier release would take that list for the rollout's own.

**Weighed, and not built.** Numbering the epochs downwards needs no change to the service, but a `from_job` with more epochs would then repeat an epoch's number, which Inspect's cache goes by. A lost draw that never began would widen every resumed job's interval.

**Cost.** One more call for each shard of an uneven task.

**Tests.** `test_a_killed_run_of_uneven_clusters_has_the_coverage_of_what_ran` and `test_an_empty_pending_list_gives_a_shards_size_and_hides_no_rerun`.

**A regression.** An independent test of this fix, run by a model, had a `from_job` with fewer epochs refused for those planned rollouts (`again-calls-fewer-epochs-refused`). Dropping the empty lists past the new size let half-done shards pass for small ones again (`third-core-smaller-plan-forgets-sizes`, from a further such test). They now move to the new last rollout. The tests are the two `test_a_smaller_plan_*`.
