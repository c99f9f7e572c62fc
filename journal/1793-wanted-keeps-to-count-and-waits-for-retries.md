# `wanted` keeps to `count`, and waits for retries

[1572](1572-three-attempts-that-failed.md) left three bugs open.

**A redo came in one answer.** A cursor inside a redo seemed to need a new field from every caller. But callers already pass `next` on, so its high bits now hold
the place in the redo, and how many redos that covers. A redo that comes midway is listed afterwards.

**A new loop did not wait for its retries,** since a retry that failed as before left no trace. Waiting for a higher `attempt` would hang each caller that always says 0.
So replicas keep the time of a shard's last failure, and a loop's `failed_by` is the latest such time when it began. A program that only lists a new loop's failed shards now waits,
as it always did for shards that had never run.

**A shard with no report and no failure** is a limit. Handing it out again would race a slow outcome against a quick one. A declared `rollout_timeout_s` does not
bound the time in the team's own queue. So the caller says how long to wait, with `patience_s`.

**Tests:** `tests/stopping/test_wanted.py`.
