# How a replica holds, compares and seals draws

## The problem

A leader sends each replica one `Write` every 20 ms, for up to 2,000 jobs. In 0.15 a rollout with a `uri` costs 55 µs over three replicas, and
526 bytes on each. The aim was about 1 µs a row and 80 bytes a rollout, and a seal of 40,000 rollouts in a few ms.

A row of draws also changes, from granted to ended. So the reports' way of comparing replicas, a bitmap of the cells that each has, does not work.

All figures are from `benchmarks/holding_draws.py`, on one core of a 32-core machine with a load of about 80. A range is that of two runs.
The first two options below were throwaway scripts, run once beside the second of those.

## Placing rows

| µs for a scored row with a 37-byte `uri`, in writes of 2,000 rows | 2,000 jobs | 100 jobs of 40,000 |
|---|---|---|
| A sorted array for each job, merged by `model.draws.merged` | 82 | 132 |
| One numpy array for all jobs' first draws, with no checks, checksums, later draws or ages | 0.6 | 0.26 |
| **Gates in numpy and rows in C, with all of those** | 0.9 to 1.1 | 0.4 to 0.7 |
| The same, for a grant | 0.6 to 0.7 | 0.4 to 0.6 |
| The same, for an age | 0.3 to 0.4 | 0.12 to 0.17 |
| Besides: decoding the message and encoding its record, for a scored row | 0.26 to 0.37 | 0.16 to 0.29 |

Bare numpy was quicker than we had guessed. We chose C for what that row leaves out: later draws need a hash table or a list, and a checksum
needs a hash of each row's text. The rules on who may write stay in Python (`draws/intake.py`), and reuse the reports' gates. So one place says whether a job is sealed.

A first draw takes 34 bytes, its score 8 and its mark 1. With the `uri` that is 80, and 81 to 87 were resident. Runners are kept once for all jobs.
An open draw's age lies in the field that will hold its length.

## Comparing replicas

Each block of 64 rollouts has the sum of its rows' hashes, which a merge updates. That is one bit a rollout, as the old bitmap was.
The seal, pulls and recovery all send these sums, and get back the blocks that differ, a few slices at a time.

| ms, on a replica that agrees with the proposer | 40,000 | 1,000,000 |
|---|---|---|
| A union by sorting, without the transfer | 5 to 15 | 140 to 1,100 |
| **A promise by the sums** | 0.1 | 0.1 to 0.4 |
| Copying the rows out, and their digest | 3.6 to 7.6 | 150 to 220, in slices |
| Coverage and progress, with no lost draws | 0.6 to 1.1 | 3 to 4 |
| The same, with a tenth lost | 2 to 3 | 26 to 33 |

Looking for open draws among all the later ones made a promise take 16 ms at a million. A count of open draws brought that to 0.1.

Rows that tie in stage, epoch and seconds are ordered by their hashes. No leader writes such rows, but replicas would otherwise differ for ever.

## Ages and the digest

A result shows its open draws' ages, so its digest covers them, and yet no two replicas need have the same. The proposer takes the greatest
of its quorum's, and sends them with the `Accept`. Each acceptor puts them into its own copy, so no rows travel, and the logged vote replays.

No copy and no log record of a table has ages. An old age beside newer scores is worse than none: the draws that ended meanwhile are the quick ones.
That can still happen if one replica of a quorum has lately missed writes, and the other has just restarted.

## Redos

Whether a draw is void follows from its row and the decisions, so a table keeps void rows. A row that turns up after its redo then needs no rule of
its own, where reports need `outranked.py` and `ended.py`. Readers get the rows with the redos applied, so a closed job needs none of them.

A banned worker's lost draws call for a redo as its scores do, since their ages move the estimate.

## Backups

Sending the blocks that differ would send most of a running job in every round. So a cursor has a bitmap of the finished rollouts that were sent, and their hash.

We first meant to merge a series' draws back as rows. But old disks number new draws as the forgotten ones were numbered, and of two such scores the
longer can win, which leans to slow outcomes. So the first score that the series saved is given back as a cell, which counts in place of the draws.

## What is left

- A claim of 2,000 jobs with 474,000 open draws takes a replica 0.45 to 0.52 s, in steps of 50 jobs, and its answer has 90 MB. Each job lists its own runners there, which one list for all would save.
- One job's answer to a `Claim` or a `GetDraws` is not cut into slices. Nor are a redo, the check for banned workers, or the completion of a job that has had a redo.
  Each of those three copies all of its rows, without their text.
- A job whose `uri`s cannot fit the memory gets `RETRY` until its deadline. Its leader is not told why.
- The seal still copies the table. Sealing by reference needs a digest that does not depend on the rows' order.

## Moving the SDK's and HTTP's rollouts here

1. The reducer that receives a batch packs it as a `Write` with epoch 0. A job with no task never promises, so only the test of `has_task` in `intake._is_its_job` has to change.
2. A `Runner` is the worker's name and the token's. `attempt` is the draw's number, so the lowest counts, and readers already ignore gaps. Listed losses become LOST rows before it.
3. Two rows of one attempt need an order. Put the receiver's stamp in `session` and prefer the earlier, in `order_of` and `winners`. A loser with other scores sets a `conflicting` bit, for which a cell's 16 bits of flags have room.
   A loser from another worker must be kept, as a later draw, so that a redo can bring it back.
4. A sender needs a verdict for each row. Check ranges at the receiver, and take a part that is CLOSED or STALE through today's path for late and void rows.
5. `JobReplica.awaits_leader` then applies only to jobs with a task. Others close by their extent, which counts draws already. It costs a pass over the marks, so keep a count for each shard in C if arrivals need it often.
6. Cells of single rollouts then remain only for stored jobs, `from_job` and restores.
