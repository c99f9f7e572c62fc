# Local convictions were too weak

Found by an independent test of the fix of entry 3269, run by a model: `again-calls-one-team-worker-shields-convict`, `again-calls-local-convict-renames-itself` and `again-calls-held-upgrade-convicts-nobody`.

**How it showed.** With one worker of a team in the fleet, a broken shared worker's zeros counted for other teams, under a new name, and during a held upgrade.

**Cause.** Nothing widened a local conviction. It did not follow a token, and it was dropped until every node was upgraded.

**Fix.** The verdict follows its token. Until every node is upgraded it holds for all teams, as in 0.12. Other teams still count the worker until their own jobs convict it. A cross-check with only shared controls, after each local conviction, should mend that, and is not built.

**Test.** `tests/scheduler/test_identities.py` and `tests/reducer/test_verdicts.py`. What remains is in `tests/known_issues/test_calls.py`.
