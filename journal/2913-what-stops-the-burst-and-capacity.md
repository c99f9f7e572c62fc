# What stops the burst, capacity and the backup's cost

[2911](2911-where-0-10-spent-its-cpu.md) and [2912](2912-a-home-core.md) have the changes. None of them reaches a goal.

The manual's figures are those of 2912, which came before the changes to the ledger's polls and to the close. The peer's are from an earlier comparison with 0.9.0.
The quiet machine was not free for more, so **capacity was not measured, nor was a burst with a kill**. On three busy cores, `burst_with_a_kill.py` gave a p99 of 0.88 s with a kill and 0.97 without.
That says little, since the survivors took over the dead node's core.

## A burst in 118 ms

The busiest of 12 reducers leads about 23 of the 200 jobs ([390](390-what-a-close-still-costs.md)). In a reducer, pooling one takes 3.7 ms on a busy machine, which is twice its warm time or more.
That is 85 ms, and no job can start before the last rows are placed, at 40 to 60 ms. So pooling would have to cost almost nothing.

| Idea | Why not |
|---|---|
| Pool while the seal's syncs are in flight | `Round.pool_ahead` already does |
| Pool jobs that close together in one go | Not built. They already run back to back. Sharing numpy's calls would need every rule of the estimator to take many jobs |
| Lend jobs to idle siblings | It gained nothing in [391](391-what-did-not-shorten-a-burst.md) |

## Twice the capacity

Timers of the thread's CPU gave this for one job of `tenfold`, at 75 a second on three busy cores, before the changes of 2911. Some items contain others.

| Step | Calls | ms |
|---|---|---|
| All of the reducers | | 40.4 |
| The driver's flushes, with reviews and placing | 25 | 6.5 |
| The protocol's steps | 27 | 4.8 |
| Pooling | 1 | 4.7 |
| Writes to the log | 10 | 3.7 |
| Replicas' answers, with receipts to workers | 7 | 1.8 |
| Reading workers | 13 | 1.6 |
| Copying tables out, with their duplicates | 8 | 1.4 |
| Packing and appending to the archive | 3 | 1.5 |
| Opening tables | 3 | 1.0 |

No item is over a sixth. Followers could put off opening, placing, copying and packing. Their two thirds of those is about 3.7 ms, or 9%. But a follower must checksum its table to promise,
so that work would move into the close, and it was not built. A prototype whose followers only synced the log had 1.5 times the capacity, and no failover.

The roofline in the manual is an estimate. A write and a read cost 8.5 µs, and a synced write 43 to 99. It counts 50 clients' messages, 12 of the protocol, 7 syncs, 0.5 MB of copies and 59 ns to place a row.

## A continuous backup for 5%

Six reducers on six quiet cores ran each load for 25 s, with and without a backup to a folder, in turn.

| | Without | With |
|---|---|---|
| `staggered`: CPU, s a million | 60.4, 64.6, 78.9† | 70.5, 71.3, 71.7 |
| Its p99, ms | 154, 158, 265† | 166, 158, 164 |
| `tenfold` at 120 a second: CPU | 21.1, 21.4, 23.8† | 24.7, 23.4, 24.0 |
| Its p50 and p99, ms | 165, 166, 188†; 618, 323, 495† | 197, 185, 184; 478, 446, 403 |

† The machine's cores waited 102 s for their host. The second run of `staggered` without a backup failed the gate on error, with only one job audited.

So it cost **10 to 17% more CPU**. In a profile, a large item was TLS: each call to a supervisor made a new connection, at about 5 ms for each end.
The backup now keeps its connections. Two pairs of runs side by side on a busy machine, at 15 jobs a second, then gave 47.4 and 47.7 against 48.9 and 44.6. That is too noisy to show 5%.
What is left is about 2.5 ms a job, to read it, check its digest and write it. That is about 6% of `tenfold`.
