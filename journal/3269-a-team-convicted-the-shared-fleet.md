# A team convicted the shared fleet

Found by an independent test of the guards, run by a model: `guards-team-convicts-shared-fleet`.

**How it showed.** Seven workers of one team outvoted three shared ones in that team's job. Another team's job lost its rollouts and all its workers.

**Cause.** A verdict's scope came from the convict's token alone, whoever had given the evidence.

**Fix.** If some witness serves fewer teams than the accused, the conviction holds only for the jobs of that job's owner (`model/scopes.py`). The evidence is kept apart too, or a team could raise it to the limit and let another's job cross it. Probation takes controls only from workers that could have convicted.

Judging shared workers only against each other would be simpler, but one broken shared worker among a team's own would never be caught.

**Cost.** Entry 3296 has what this first got wrong.

**Test.** `tests/scheduler/test_identities.py`.
