# Identical workers differed after a resume

**Found** by an independent test of resumed jobs, run by a model.

**How it showed.** A job of one rollout a shard was resumed on a new fleet. In virtual time, 6 of 6 results had the doubt `workers_differ`, and one's interval was 0.25 to 0.92, where it is now 0.41 to 0.76.

**Cause.** A shard is charged to the worker that was dealt it at random, even if that one was preempted. But the stand-in for a `retried` or `unaccounted` draw was charged to its own worker. So the old workers answered only for their quick outcomes.

**Fix.** A single rollout is charged to the worker that lost such a draw too. A shard that is saved whole is charged as before.

**Test.** `tests/scheduler/test_charges.py`.
