# Four leads in the scheduler

**Found** by reading, in an independent test of the scheduler under faults, run by a model. None had a script. `tests/scheduler/test_grants.py` shows each.

| How it showed | Cause | Fix |
|---|---|---|
| A new host or a `from_job` took a job as `seeded` again, after two draws had differed | Only the host's memory had that | Checkpoints have it |
| A shard in `without_shards` kept its lost draws | The old job's checkpoint came along | The scheduler deletes it |
| With `max_attempts=1`, a rollout was given up unrun | A crash struck the rollout that waited to be cleared | Such a crash uses up no try |
| A checkpoint's version passed 64 bits at an age of 194 days | Its highest part counted seconds | It counts an eighth as fast after 48 days |
