# A resumed job hid its running draws

**Found** by an independent test of the scheduler under faults, run by a model (`draws-resume-hides-running-draws`).

**How it showed.** A job with `max_rollouts_per_shard` was cancelled and resumed. It gave 0.75 for a true 0.5, with a narrow interval.

**Cause.** The close took a shard with one saved rollout for whole, and dropped its checkpoint.

**Fix.** A shard with only some single rollouts keeps its checkpoint.

**Test.** `tests/protocol/test_unfinished_shards.py`.
