# A job with a limit kept its broken worker

**Found** by an independent test of the listed faults, run by a model (`listed-K37-limited-job-keeps-broken-worker`).

**How it showed.** Under `max_running`, a worker of zeros was never convicted.

**Cause.** Such jobs were not cross-checked, since replays did not count toward limits.

**Fix.** The matcher counts them toward `max_running` and named limits, and deals one only if there is room.

**Test.** `tests/scheduler/test_limited_checks.py`.
