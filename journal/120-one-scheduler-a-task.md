# One scheduler for each task

**Choice: one process schedules a whole task, hears every record, and saves them itself.** It replaces
[dispatch without a master](32-dispatch-without-a-master.md).

## The problem

Each job had its own lead, so nobody saw a worker for more than about three shards, and no process could put jobs in order.
Every reducer also scanned every job with a task 50 times a second. Once only a job's replicas hear of it, that design had nothing to stand on.

## Options

Only the last of each pair was built.

| Question | Option | Why, or why not |
|---|---|---|
| Who saves a record? | The reducer that the worker called, as before | A convicted worker's report could land after its redo, or close the job before it. Probation would need a second kind of ticket. |
| | **The scheduler** | One outbox for each job takes one step at a time: facts, redo, read, save. Nothing races. All of a task's saves pass through one process. |
| When is a worker answered? | Once its records are saved | One job with no quorum then blocks a whole message, and the slot waits for a disk. |
| | **At once; it tells a record again until it gets no order for it** | The receipt rides on the next message. Saves can then be gathered for 0.1 s at no cost to any slot. |
| What identifies a machine? | A new field beside the name | Reports, bans and `without_workers` all go by name, so two identities would need a map between them. |
| | **A default name that lasts: the host and the lowest free lock file** | Several workers on one machine still have separate records. |

The first attempt to finish now counts. Before, the lowest-numbered of the finished ones did; the seeded simulation's oracle noticed.

## Cost

Processor time of all three reducers for each shard, on a machine whose 32 cores had a load of 40 to 80 from other work. Single runs, so
differences under a tenth are noise.

| Each row adds to the last | 600 workers of 1 slot, shards of 0.4 s | 1,000 of 16 slots, shards of 10 s | The same, 5 s |
|---|---|---|---|
| 0.3.0 | 1.21 ms | | |
| First version | | 0.99 ms | |
| Judge lag when an attempt speaks, and keep attempts in order of silence | | 0.97 ms | |
| Beat once a second while several jobs wait | 0.94 ms | | collapsed: slots 17% busy |
| Gather saves for 0.1 s, and forwarded messages for up to 10 ms | 0.60 ms | | 0.59 ms, 82% busy |
| Yield within a batch, and keep a task that leaves for under 3 s | | 0.83 ms | 0.57 ms, 96% busy |
| The fixes for overload, below | | 0.87 ms | 0.55 ms, 93% busy |

- The first profile put 17% in scanning attempts on each tick. Removing that gained almost nothing in total: batches shrank as the
  scheduler got quicker, and wake-ups took the time instead. Only pauses that force batches brought the figure down.
- What is left is mostly a constant: each busy worker speaks once a second, because a new scheduler must hear every running
  attempt within 2 s. So the cost for each shard falls with shorter shards and rises with longer ones. To remove it, a worker would
  hold one call open, speak only when that fails, and beat in proportion to its shards' length. We did not build that.

A new scheduler also starts from the middle of the undealt shards. Whatever runs on a worker that it has not yet heard from is at the
front of the shuffled order, and so is dealt again late or never.

## Overload

We first blamed the collapse above on late heartbeats that moved the task away, and took it for fixed. It came back when the machine's load passed 100. Shards of 2 s,
which ask for 8,000 a second, brought it on at will, and the logs showed no move.

| Each row adds to the last | Shards a second | Shards run twice in 45 s |
|---|---|---|
| Before | 1,306 | 30,631 |
| One beat in flight; the lease grows with everyone's lateness | 1,756 | 28,301 |
| No backups for lag while news runs later than a shard takes | 1,199 and 1,761 | 23,920 and 30,698 |
| **One request for shards in flight; no record told again while in flight; the reducer's own workers queue like the rest** | 4,465 | 3,334 |

The first two were guesses. Counting the scheduler's events showed the causes. Its own reducer's workers were served at once and kept the mean lateness low, while
the other two thirds waited past their lease. And workers repeated records that were only queued, until most of the news was repeats. The three changes of the last row
were made together, so we do not know each one's part. The policy table was measured before them; its six `hedge` cells for slow workers and links were run again after, and moved by 0.04 at most.

## Order

Finishing in turn took 0.53 of equal sharing's mean time. The plan was to share equally until a new fleet had a record. That costs
the whole of that period for every job: a fault of half a deviation needs about 300 of a wave's 667 shards a worker, which by
arithmetic gives 0.74. **Holding back each job's last shard** delays only the jobs that would have closed in the period, and gives larger
blocks to compare. It measured 0.53 for an honest fleet and 0.61 with that fault.
