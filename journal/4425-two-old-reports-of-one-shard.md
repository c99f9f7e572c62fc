# An old report took its rivals with it

A model that read the fix of [4050](4050-a-report-gave-way-at-a-cost.md) suspected this, and another reproduced it in the seeded simulation.

**How it showed.** A shard had a sound rerun, and outdated whole reports of two redone workers. The one that ranked first gave way to the rerun. The other had more scores, which the job needed, but it stayed only if it had come last.

**Cause.** When a report gave way, those that it had outranked were dropped unexamined.

**Fix.** Each is now judged against the rerun too, and the best one that does not give way takes the shard. A worker's own later attempt is still not kept behind its first, as in any shard.

**What failed.** Ranking each newcomer against the report that had given way, so that the second never counts. Replicas do not send each other such a report, so in a random test one of them kept the second for good, while the others refused it.

**Test.** `test_a_rival_that_the_job_needs_outlasts_the_report_that_gives_way` in `tests/reducer/test_ended_rows.py`.
