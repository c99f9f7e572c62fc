# What a close still costs

## The problem

On 12 cores, `burst` had a p99 of 162 to 183 ms against about 110, and the steady load 26 to 33 against 20. By
[330](330-a-flat-profile.md), a job's reviews and messages were the largest item, and we meant to cut those.

## Where a burst's CPU goes

About 70 functions were wrapped with a timer of the thread's CPU, in all 12 reducers, on 12 quiet cores with a real disk. This is one run of 400 jobs, with
the native batch and the single copy below, in µs for one job over its three replicas. The timers add about a tenth. Limits are the same step in a warm loop, or an estimate (~).

| Step | Ours | Limit |
|---|---|---|
| Pooling, and the result's JSON | 2,050 | 710 for pass rates; journal/221 has up to 1,440 for other kinds |
| Clients' messages and receipts, and pings while those are overdue | 280 | ~150: 9 messages and their bytes |
| Checking, routing and sending 2,000 rows to three replicas | 580 | ~150: one copy, and three through the kernel |
| Receiving, placing and encoding them for the log | 1,050 | ~350: the kernel's copy, and 44 ns a row |
| The log's thread and its commits | 580 | ~150: 15 ns a row to compress, and one more pass |
| The table's copy, coverage, checksum, names and SHA-256 | 630 | ~200: a copy and a sort on each, and 71 for the digest |
| 14 reviews, 25 messages, and dropping the table | 1,060 | no floor but the interpreter's: 27 µs each |
| The loop itself, and ticks | 600 | |
| Not in those: idle processes in the 0.3 s before the burst, which the meter counts | ~900 | |

Two suspects were innocent. A reducer collected no garbage at all in 10 s of steady load, and the collections in our first trace were of the
tracer's own tuples. The client decodes a result in 12 µs. The archive's packing takes 117 µs warm, and comes after the results.

## What changed

| Change | What it gained alone |
|---|---|
| **A job is sealed in the turn that completes it.** The clock was read before the frames were placed, so the job's last change lay in the future, and it waited for a timer | From placed to sealed in steady load, 1.9 to 0.4 ms at p50, and the result from 21 to 19. Virtual time stands still within a turn, so no simulation could show it |
| A batch is checked and sorted by set in two native passes, not about 35 calls of numpy. Any unusual row still goes to Python | With cold caches, µs for a batch, two runs each: 90 rows of one job, 437 and 352 to 122 and 150. 2,000 rows, 663 and 565 to 364 and 377. 9,500 rows, 971 and 1,037 to 743 and 692. A steady job takes 24 batches |
| One copy of a table serves its coverage, checksum and snapshot, and its workers are found while it is warm | Three copies a job fewer, of about 20 µs each. Its gain is below the noise of a run |
| 4 MB of batches may be in flight, not 2. In a burst the busiest reducers have a little over 2 MB, so their last rows waited for every replica's sync, and every job for those rows | The median of a burst's p99, on 12 cores: 150 to 135, 150 to 141, and 156 to 138 ms. But an earlier trial of 8 MB gave only 149 to 147 |

No change is to the protocol or to a message. [391](391-what-did-not-shorten-a-burst.md) has what failed.

## What stops each figure

All are on 12 quiet cores with a real disk. `burst` had 5 or 6 rounds a run, and the steady load 200 jobs. Like runs differ by up to 10%.

| Measure | Target | Measured | The limit, from traces |
|---|---|---|---|
| `burst` p99 | 110 ms | 135 to 141 in the median round; 148 to 161 over all | No job can close until the last rows are placed, at 40 to 60 ms, of which the load is 13 late. Sealing takes 10. The busiest reducer then pools 22 jobs in 44 to 51 ms, between other work. Its loop has 105 to 117 ms of CPU in all, and the mean is 93 |
| Its CPU, s a million | 2.1 | 3.5 to 3.7 | Pooling is 1.0, idling about 0.45, moving rows 1.25, and agreeing 0.8. With every step at the limit above, and reviews as they are, it would be about 2.2 |
| Steady p99 | 20 ms | 23 to 30; p50 18 to 20 | At p50: the load sends for 8 ms, and the last batch leaves at 9.9. Placed at 11.2, sealed and copied at 12.6, pooled at 15.7, accepted at 18.3, answered at 18.6. At p98 the last batch leaves at 12.8, and the rest takes 1 ms more. A write to the log takes 0.6 ms, and 3.7 at p99 |
| Its CPU | 38 | 43 to 45 | An idle cluster burns 0.57 cores, which is 14. A job's 600 messages are 7 at the floor's 22 µs, and about 11 here. Its 24 batches, with their 72 frames and 22 commits, are most of the rest. The close itself is about 3 |

Capacity was not measured again, nor was `crowded`, whose small jobs the window protects. The steady figures are from before the window's change, which that load does not reach.
