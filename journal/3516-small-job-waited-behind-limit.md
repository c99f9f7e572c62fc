# A small job waited for a large one under another limit

**Found** by an independent test of a team's use of workers, run by a model: `team-small-job-waits-behind-limit`. A job of 1 s got no slot for five minutes.

**Cause.** The turns for small and long-waiting jobs were taken within each queue of one version and set of limits.

**Fix.** They go over all of an owner's queues that have room.

**Test.** `tests/scheduler/test_limits.py`.
