# One design for first draws, single rollouts and a split scheduler

**Problem.** Three changes touch the same code: the first draw to start must count, teams must be able to report single
rollouts, and one task's scheduling must spread over reducers. This entry fixes what they share, so that the scheduler
is written once. It was reasoned before any of it was built, and has no measurements. Later entries have those.

The release is 0.10.0, with format 8 and estimator 9.

## A report's provenance

Four features need more on a report than its row holds: lost draws with their causes and ages, each draw's length, the
other workers of a shared shard, and the token that sent it.

| Option | Against it |
|---|---|
| Widen the row | A cell is exactly one cache line. Every log, archive, digest and backup would need a migration, and every report would pay |
| Spare bits of `attempt` and `unscored` | Room for one count, and for no ages or names |
| A note beside the reports | A note is not tied to the report that wins its shard, so a redo or a `from_job` would need rules of its own |
| **Let the row's `worker` key stand for a record, where today it stands for a name** | Code that compares worker keys must look them up first |

The last was chosen. The table of names is already replicated, archived, repaired and backed up with the rows. Its values
become a name or a `Provenance` (`model/provenance.py`). A plain report keeps its bytes. A result stays a pure function of
its counted reports, so `verify`, `compare` and `from_job` see the lost draws too.

The correction for preemption belongs to the estimator, and not to the scheduler. It needs the whole group's draws: with 20
lognormal lengths of sigma 1 to a shard, a rough calculation has 7 to 9% of interrupted draws older than all of their own
shard's. Own schedulers then get the same correction from the same code.

## Attempts

An attempt is a range of one shard's rollouts, run in order on one slot. Each rollout belongs to one attempt at a time.
To move rollouts, the scheduler asks for the range's tail, and deals it again only once the worker has said that it will not
start it. So "first to start" needs no clocks, and no round trip for each rollout. A worker that tells only of whole
shards, as those of 0.9 do, is the case in which all rollouts start together. `wire/work.py` has the messages.

## Single rollouts

- A job of up to 2,000,000 rollouts gets a second range of cells in the same tables, with one cell for each planned
  rollout. It is allocated at the first single rollout. A rollout is a row with an `n` of 1, so the log, merging, redo,
  late reports, repair and backups apply unchanged. Its `uri` and lost draws go in its provenance.
- One pure function folds a shard's rollouts into a report with its provenance. Until rollouts are stored singly the
  scheduler calls it, and workers keep their scores until the shard's report is saved. Afterwards a replica calls it for a
  seal, a peek or a look, and the scheduler saves each score as it comes. The estimator's input does not change.

## The split scheduler

Scheduling has two halves, which share no mutable object and speak only in typed messages.

| Half | Knows | Will run on |
|---|---|---|
| A job's draws | Who holds each rollout, which draws are lost, the lengths by group, hangs, and when to close | The job's first live replica, which sees each saved score anyway |
| A worker's home | The worker's stream, free slots, liveness, speed and standing | The reducer that the worker's name hashes to |

A home asks jobs for work in batches, for all of its free slots. Homes share each owner's count of slots in heartbeats, which
keeps shares fair across them. Jobs send evidence about a worker to its home. Both halves first run on the task's one reducer.

The alternative was lanes: several whole schedulers for a task, each with some of the workers and leases on blocks of
shards. Then no one place knows that all of a job's rollouts have started, and an idle lane cannot take a busy one's tail.
