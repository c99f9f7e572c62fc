# A hung rerun held `wanted` until the deadline

**Found by** a model's reading of the code, and shown by an independent test of workers, run by a model: `workers8-held-goal-hung-rerun`.

**How it showed.** A held job had met its goal. One shard was redone, and its rerun hung. The loop lasted until the deadline.

**Cause.** A met goal waited for its look's redone shards with no limit.

**Fix** (`server/reading.py`, `server/look_times.py`). Once they have been handed out, it waits three times as long as the job's longest look took, and 3 s at least.
A process that has timed none of the job's shards takes the job's age for that. The look's own times would not do: a new loop has seen no shard finish, and would end after 3 s.

**Cost.** The loop can end while a rerun that is so slow still runs. The job is held, and `progress.void` lists the shard.

**Test:** `tests/stopping/test_wanted.py` and `tests/stopping/test_look_times.py`.
