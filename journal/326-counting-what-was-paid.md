# Counting what was paid, holding a job, and a shard that restarts its worker

## `rollouts_run`

Only the scheduler hears of backups and failed attempts, and it keeps nothing durable. The result is decided by replicas, often on the last report.

| Option | Cost |
|---|---|
| Add up the reports | Misses all waste, which is the point. |
| A field in each report | A new row format, and no place for attempts that never report. |
| Note the count before every save | Twice the writes for every job with a task. |
| Note it every 2 s, and before any save that may close the job (chosen) | One more round trip for the last 2% of shards, or for every save of a job with a goal. Not timed. |

Each scheduler keeps its own running count, and replicas keep the largest from each, so repeats are harmless. An attempt from an earlier scheduler is
counted from when it is first heard. We took the sum for a lower bound, which [it is not](404-shards-dealt-twice.md). On a cluster it was 99.1 to 99.9% of what the workers counted, in jobs that stopped
with work in flight, and exact in the tests with none. Counts are left out of the replicas' fingerprint, or they would be repairing each other all the time.
A job that was accepted while a 0.4.0 node remained has no count.

We forgot that `verify` compares every field that it is not told to leave out, so at first it failed each job with a task. The fault tests caught it.

## `close="hold"`

It is one test in `JobReplica.due`, before the goal is read. The scheduler never ends a held job's map phase, since replicas cannot tell its word from the team's.
Closing later changes no step of the protocol, so the model is unchanged. A 0.4.0 node cannot read the value, so it is format 3.

## A shard that restarts its worker

[The scheduler's findings](242-scheduler-findings.md) gave one case away. A shard that killed its worker before the first heartbeat looked like a lost
assignment if the worker came back within 5 s, and was retried until the deadline. Counting every lost assignment would bring back the fault that was mended there.
Each worker process now sends a random id, so the scheduler sees the restart and counts a loss. Workers of 0.4.0 send none, and are as before.

The limit stays at six losses, or twice `max_attempts` if that is more. A worker with 16 slots takes 15 innocent shards down with the guilty one,
so a limit of one or three would give up sound shards.

## Names

A note is one type, in `model/note.py`, and five classes of the scheduler no longer share names with the protocol's. `share.py` keeps its ways to pass a
share: the findings above measured the loss from removing each.
