# A failed job slowed the next one

**Found** by an independent test of a team's daily use, run by a model (`team-failed-job-slows-next`).

**How it showed.** After a job had raised everywhere, the next ran on 6 of 30 idle slots.

**Cause.** A worker had one `failing` flag for all jobs, and no close reset it.

**Fix.** It is kept by open job. A worker counts as unsound only if it fails three jobs, or all that are open.

**Test.** `tests/scheduler/test_successes.py`.
