# Identical workers differ after a resume

**Found** by an independent test of resumed jobs, run by a model.

**How it showed.** A job of one rollout a shard was resumed on a new fleet. In virtual time, 6 of 6 results had the doubt `workers_differ`, and one's interval was 0.25 to 0.92, where 0.41 to 0.76 would do. No estimate moved.

**Cause.** A shard is charged to the worker that was dealt it at random, even if that one was preempted. But the stand-in for a `retried` or `unaccounted` draw was charged to its own worker. So the old workers answered only for their quick outcomes.

**Tried, and undone.** Charging a single rollout to the worker that lost such a draw took the doubt away. But a broken worker was then charged with sound workers' stand-ins too, and stood out no more. An independent test, run by a model, found that in 9 of 9 jobs, which were 3.5 standard errors low (`again-draws-resume-hides-broken-worker`). That is worse than a wide interval.

**Left.** The estimator would have to test each worker both by the shards that it was dealt and by the scores that it ran.

**Test.** `tests/known_issues/test_lost_draws.py` shows the bug, and `tests/scheduler/test_charges.py` guards against that fix.
