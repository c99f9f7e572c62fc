# Shard functions as runs, and rows that sum up

The scheduler of [5001](5001-the-table-of-draws-and-the-frame.md) dealt single rollouts of even jobs. 0.15 also ran generators and lists, and jobs that are uneven, unsized or huge.

## One unit of work

The unit stays one draw in one seat, with its own row. The draws that one call serves are a *run* (`cell/runs.py`), which holds one slot. A list gets all of its grants at once, and a generator a window of them.
The worker joins a grant to its open call of that shard, or else starts a call that replays up to it. No frame or order changed its size. `proofs/runs.pml` has 152 states, and catches its 3 planted bugs.

| Option | Why not |
|---|---|
| One seat for a whole run | It needs a second set of rules for stops, retells, takeovers, copies and trials. A lone grant now just works, at the price of a replay |
| A row for a span of rollouts | Every reader of the table would have to split spans, and redos would cut them |
| A row for only the head of a list | A lost list could not be listed by the next leader or by a `from_job` |

These were reasoned, and not built. The price of the choice is a seat and two saves for each rollout, and a worker has 32,768 seats for its runs.

| The leader's µs a rollout, at about 4,000 a second | Rollout function | Generator | List |
|---|---|---|---|
| 2,000 shards of 20 | 16 to 26 | 23 to 40 | 15 to 30 |
| 4 of 10,000 | 20 to 28 | 16 to 25 | 5 to 10 |
| 1,000,000 of 1 | 17 to 20 | 17 to 24 | 17 to 24 |
| Three real nodes' µs, at 1,540 a second | 318 | 304 | 290 |

Those are from `python -m benchmarks.shard_functions`, three times on a busy machine. The odd shapes cost about what 2,000 of 20 does, or less.

## Jobs that have no row for each rollout

A job with a task always has a table of draws. An unsized shard has one row, and a huge job's shard a row for each *block*. Such a row is a *summary*: its scores are means, and its trace has the numbers and squares.
The rollouts that an uneven shard lacks are summaries of nothing. The worker's parent sums them up, so a task's process and the leader see ordinary draws.

The other way was to have the leader send whole reports, as 0.15's did. That needs a second path for saving, fencing and redos, and starts that are saved apart from the scores.

On three real nodes, 2,100 shards of 1,000 took a rollout function 70 s, 3 of 700,000 took a list 6 s and a generator 21 s, and 200,000 unsized shards took 13 s.

## What failed at first

- **A slow worker's generator held up its job,** for 284 s where a calm fleet took 162 s. `lagging` now has another worker replay it and take its tail, which left a median of 1.14 times the calm time. A rollout that was granted ahead still could not move, so a run of long rollouts now gets none ahead until it has kept up. That gives 1.02 on 8 seeds, and 0.15 has 1.01.
- **A call that hung between draws was never stopped,** since no draw was running. It now has the learnt limit.
- **Spare seats were counted in draws,** so shards of one rollout kept a generator's slots idle. They are now counted in runs.
- **Under `replicate`, the quickest worker took 95% of the first draws,** since the others ran only copies that were stopped. Nobody's scores could then check it. A worker whose copy is outrun gets the next first draw.
- **A rerun could join a list that was already running,** which favours long lists. The seeded net found it in 2 of about 100 schedules. A grant now says if it `LEADS` a run.
- **A replica took a short summary for a full one** if it was a later draw.

## What is left

The README has the bugs. Besides those:

- A fleet of several forms replayed about 25% more rollouts in one test, and a list's worker can look slow beside the others.
- The grants that a silent worker had not begun are listed as `preempted`, at the least age, as 0.15's cleared rollouts were.
- From reading the code: a `from_job` with `without_workers` that also changes a huge job's blocks can drop the lost draws of that worker's shards.
