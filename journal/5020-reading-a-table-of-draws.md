# Reading a table of draws

**The problem.** A job's rollouts are now rows of a table ([5001](5001-the-table-of-draws-and-the-frame.md)). Everything that pools or shows a job must read them as it read the rollouts that the old scheduler saved.

**One function decides.** `drawn_of` in `protocol/reports/drawn.py` says which rows count and which are lost draws. Replicas use it for completion, and readers for results.
Replicas apply a job's redos before they hand its rows out, so a closed job needs only its spec and its rows. The other option was to store the redos with the result, and to pass them to a dozen readers.

| A row | Is read as |
|---|---|
| The first SCORED one, with no open row before it | The rollout's score. Later rows have no say |
| SCORED, behind an open row | Nothing. It is a quick copy, and counting it would favour quick outcomes |
| SCORED, with no score and no length | A rollout that was given up |
| Open, in a peek | Still running |
| Open at the close, with an age | `overdue` at that age. For a `from_job` it is `retried` and `cut_short` |
| Open at the close, and not heard to start | `preempted` at the least age |
| Open at the close, with no age | `unaccounted` |

The old scheduler listed running draws in a result only when it closed a job without them. Now a deadline lists them too, so weight that passes to one is unknown.

An age is stored in 32 bits, where the least age of 0.001 s becomes 0.00100000005. That is *more* than the least age, so the estimator would have corrected for it. Ages are rounded to seven digits as they are read.

A result's `failures`, `rollouts_run` and `task_code` come from the rows, and so do a running job's failures. The leader sends no note for them.

**The oracle.** `tests/protocol/drawn.py` turns a table into `ReportedRollout`s one row at a time, and packs those as the SDK's are. Results, listings, tallies and looks must be equal on random jobs.
It also found a fault of 0.15: a lost draw that is both `retried` and `suspect` could divide by zero. No scheduler writes one, but `clippool.pool` takes it.

## What is left

- **A resumed job is mixed.** A `from_job` takes the old job's draws over as cells, with a pending list for each rollout that must run again. Its own draws are then turned into cells to be read, and it closes at the speed of cells: about 90 ms for 40,000.
  Taking over a million takes 4 s, in a thread. Carrying rows instead needs a mark on them, or else a cell would count old failures toward `max_attempts`.
- **A cell reads no checkpoint,** nor the losses that a redo or a `from_job` finds in the cells that it leaves out. The close makes those shards reruns, which is safe and too wide. A peek does not.
  A redo of a worker also leaves the ages of that worker's lost draws in cells that were taken over. All of this goes once SDK rollouts and `from_job` are rows.
- **`GET /reports` goes through cells,** with an object for each shard and lost draw: 2 to 2.6 s for a million rollouts. A shard's `token` there is that of any run of its worker.
- **Draws have no stamps,** so a peek has no pace from which to give the time left.
