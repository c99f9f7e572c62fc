# A local conviction shielded a shared worker

Found by an independent test of the fixes to calls, run by a model: `again-calls-one-team-worker-shields-convict`.

**How it showed.** One sound worker of a team's own ran a job beside four shared ones. The broken shared worker was convicted only for that team, and another team's job counted its zeros.

**Cause.** Since entry 3269, evidence that a team's workers had a part in holds only for that team. The conviction then ended the worker's work for that team, so no other evidence came.

**Fix.** A local conviction starts a cross-check whose controls all serve every team that the convict serves. That check starts at even odds, so a team's workers still cannot make other teams' jobs wait. It follows from the stored verdict, so a new matcher repeats it.

We did not rank the shared workers' reports among themselves: a team's worker may have helped with their shards, and the evidence would stop at the local conviction.

**What is left.** A cross-check bets on a shift. A local conviction for scatter alone is not widened.

**Test.** `test_a_broken_shared_worker_is_convicted_for_the_team_whose_job_showed_it_and_then_for_all`.
