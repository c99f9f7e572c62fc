# A failure needed no ticket

Found by an independent test of the guards and limits, run by a model. It was a lead, with no script.

**How it showed.** Any token that may report to a job with a `task` could record failures in it, which made those shards' first draws count as reruns.

**Cause.** Only reports were checked for an assignment.

**Fix.** The route refuses a failure for such a job. Its workers tell their failures to the scheduler, as before.

**Test.** `tests/promises/test_teams.py`.
