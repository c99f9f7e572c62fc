# What a new leader did not read never happened

**The problem.** Promises fenced a deposed leader's writes, but not the rows that it had already put on a minority. Copies spread those, and the later stage won.
[5001](5001-the-table-of-draws-and-the-frame.md) called a late score "the better answer anyway". It is not: only quick draws have one. [6102](6102-a-deposed-leaders-rows-came-back.md) has the three bugs.

**First the model.** `epochs.pml` reached those histories, and asserted nothing against them. With `saved_end_never_changes` and `no_older_end_appears`, the protocol of 0.16 broke each within 5,000 states.
It is still there, as the planted bug `ANY_ROW_MERGES`.

## The rule

It is Viewstamped Replication's change of view, for a set of rows.

1. A replica logs `adopted`, the epoch whose table it holds, beside `promised`. It takes only that epoch's writes.
2. A claim succeeds once a quorum that has promised holds one and the same table. If they differ, the leader has them copy each other, and claims again.
3. The leader acts once a quorum has adopted that table, which it names by its checksum.
4. Tables of one epoch merge, a later one replaces an earlier, and an earlier one is ignored. Anti-entropy, seals, recovery and moves all go through `State.take`, so the rule is written once.
5. A read needs a quorum with one `adopted`. A replica that has promised a later epoch still answers, unless its rows have changed since.

"This job is over", by its draws or its budget, belongs to the table of the leader that said it. It goes when a replica adopts, as ages go when it drops a row.

## Options

| Option | Why not |
|---|---|
| Order rows by epoch first | Adopting a draw writes no row, so a false loss has its grant's epoch. `EPOCH_BEFORE_STAGE` |
| Write each open draw again at a takeover | A grant that reached one replica can then beat a score that the next leader acknowledges. Only argued |
| The leader merges the answers, and sends each replica the difference | It needs the write-back and a second way to replace rows. Rule 2 deletes the write-back, and the leader's own rule for which ages to believe |
| Replace a table in one logged step | A replica may be ten million rows behind. Blocks can go one at a time, with the label last, since the later table has all that any quorum took. `PAGES` checks that |
| No read while `promised` is above `adopted` | Every takeover would hold up reads, and one stray claim would until the next |

## Wrong guesses

- **That a claim's answers need one `adopted`.** The planted bug that mixed them broke nothing: equal tables are equal. So the code does not ask for it.
- **That forgetting "over" is harmless, since the new leader says it again.** Seed 34 of the seeded net had a leader that adopted a job and lost the task at once. The job's own leader had nothing to write, never learnt of it, and the job waited for its deadline.
  Replicas now announce their promise when they forget that word or refuse a read, and a leader with an earlier epoch claims again.
- **That a table never becomes empty again.** Seed 50 crashed a read.
- **That whole blocks can be dropped and merged again.** Their text stays in the heap, and all ages go, though most replicas are only behind. Now only rollouts that are at odds are dropped.

## Two bad disks

After `accept-loss`, epochs can be given out again, and a copy from a node that was given up, but still runs, would replace what was saved since. So the high half of `adopted` is the map's `accept_loss_before`.
A leader whose epoch no quorum has adopted hears `BEHIND`, and reads the job again.

## The upgrade

Until every node knows format 15, nobody adopts, and rows merge as in 0.16 (`UPGRADING` in the model). Then each job's next write gets `BEHIND`, and its leader claims it again.
`GetDraws` is answered only for leaders of 0.16.

## The cost

One claim on three simulated nodes, of which one is down, with the seeded net's delays of disk and network. A tenth of the draws are open. Where the two replicas differ, it is in up to 200 scores a job. These are single runs.

| Jobs | Replicas | 0.16: ms, frames, kB | Now |
|---|---|---|---|
| One new job | Agree | 3.5, 3, 0 | 7.1, 6, 0 |
| One of 1,000 rollouts | Agree | 3.9, 3, 14 | 6.0, 6, 14 |
| | Differ | 13.5, 11, 45 | 14.6, 21, 36 |
| 200 of 200 rollouts | Agree | 5.1, 3, 1,525 | 9.1, 6, 1,540 |
| | Differ | 23.1, 1,609, 2,965 | 25.9, 1,619, 4,632 |
| One of 400,000 rollouts | Agree | 7.7, 9, 2,077 | 9.1, 12, 2,077 |
| | Differ | 17.9, 17, 3,095 | 24.4, 27, 4,839 |

So a claim takes one more trip and one more sync, also for a new job. A write has one more column to compare.
A read takes no more trips, unless its quorum's epochs differ, or one of them has copied rows in the middle of a claim. It then waits for the copy or the adoption.
