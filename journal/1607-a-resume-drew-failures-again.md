# A resumed Inspect run drew the failures again

**Found by** an independent test of the clients and connectors, run by a model: `sdk8-resume-redraws-failures`.

**How it showed.** With a metric that only passes have a score for, a resume voided about 200 saved failures and kept every pass. The job ended at 0.73 for a true 0.5.

**Cause.** To [finish a task with epochs](755-inspect-resume-epochs-stuck.md), a resume redid every short shard. A report does not say why it is short.

**Fix.** A resume redoes nothing. A shard that is short through a crash, or a rollout with no score at all, is kept back, and sent only if the job then has its coverage. Otherwise it is missing, and the next run takes it. Marking such shards in the service was considered, but a counted shard's failure is not kept.

**A first version,** as an independent test of it by a model showed (`sdk9-held-shards-lost`), kept such shards until the run's end, so a kill lost those of every evaluation. They are now offered after each.

**Test:** `test_a_resume_does_not_draw_the_failures_again` and the next, in `tests/formats/test_inspect_resumes.py`.
