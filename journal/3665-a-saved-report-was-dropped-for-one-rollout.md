# A saved report was dropped for one rollout

Found by an independent test of the fix of entry 3651, run by a model: `again-calls-saved-whole-report-dropped`.

**How it showed.** A mended worker's whole report of the old generation was called saved, and then dropped for one single rollout with no score. Its shard was missing.

**Cause.** That fix, which was never released, let any single rollout beat such a report.

**Fix.** The single rollouts must make up the shard, and a sound one must have a score. So the shard counts at the close either way.

**What is left.** A second review found two costs (`third-calls-beaten-report-leaves-job-short`). With only `max_rollouts_per_shard`, the shard is wanted again, so the job can wait for its deadline. And if the rollouts have fewer scores, the result can be `incomplete`. 0.13 was `final` at once, on the redone worker's scores. A stricter rule would let those hide a sound worker's again, so this one stays.

**Not done.** Refusing the report as `void` would tell its sender. But a replica that lacks the rollout would still save it, and it would then count though it was refused.

**Test.** `tests/reducer/test_ended_rows.py`.
