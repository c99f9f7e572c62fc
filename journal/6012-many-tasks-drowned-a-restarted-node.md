# Many tasks drowned a restarted node

An independent test of the core at its limits, run by a model, found it (`edge-many-tasks-restart-never-heals`). With open jobs of 3,000 tasks, a restarted node stayed unhealthy and grew by 50 MB a second.

**Cause.** Each task's leader read the ledger as it started, gave that read up after a second, and began another. And each took ten turns a second with no worker, which filled the core, so that every answer came late.

**Fix.** A reducer's leaders have four calls to the ledger in flight at most, and a late read goes on. A leader with no worker sleeps for a quarter of the time since its last news, up to 20 s, or 1 s if its jobs name a limit.

**Tests.** The last of `tests/fleet/test_judging.py` and of `tests/fleet/test_leader.py`.
