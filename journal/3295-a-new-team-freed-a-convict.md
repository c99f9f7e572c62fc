# A new team freed a convict

Found by an independent test of fleets, run by a model: `fleet-new-team-frees-convict`.

**How it showed.** A fleet's token was made again for one more team, and its convicted worker's zeros counted again.

**Cause.** A verdict named the token's whole list of teams, which was compared as text.

**Fix.** In a team's jobs, a conviction holds for that name with any token that lists the team. Under another list the worker gets no probation, so it stays out until `clear`.

**Test.** `tests/scheduler/test_identities.py`.
