# What stops `staggered`'s CPU, and capacity

`staggered` took 85 to 87 CPU seconds per million reports in 0.11, against 75 to 77 in 0.9.0 and a goal of 35. **Nothing here lowered it.**

Timers wrapped each stage in all 12 reducers, for 120 jobs on 12 quiet cores, in one run of each version. The timers and the short run both inflate the totals.

| CPU seconds, and calls | 0.9.0 | Before [3161](3161-resends-to-sealed-jobs.md) |
|---|---|---|
| All reducers | 30.7 | 30.6 |
| Their other threads | 5.4 | 4.1 |
| Sending receipts | 2.9 | 2.6 |
| Reading clients' sockets | 1.8; 8,881 | 2.5; 21,505 |
| Taking their messages | 2.3 | 2.8 |
| Asking senders to confirm a close | | 0.9 |
| Placing rows, and the driver's flushes | 2.4 | 2.2 |
| Heartbeats | 1.0 | 0.5 |
| Pooling | 0.55 | 0.54 |
| p99, ms | 141 | 44 |

**The stages that grew are mostly those of [the confirmed close](2891-the-confirmed-close.md).** A job has about 1,400 messages of reports, and asking its 600 senders adds 600 more each way. That is about 2 s of 30, for a p99 of a third.
In this pair of runs, savings elsewhere made up for it.

**35 is out of reach in this design.** A message carries 1.45 reports, and its read and its receipt cost about 26 µs. That alone is 18 s per million, before any replica has seen it.
A sampled profile on three busy cores had the reads and writes of sockets at 28% of the loop, the loop itself at 9%, and no other function over 2.1%.

| Considered | Why not |
|---|---|
| Write the checks and read their answers in C | Sending checks is 5% of the loop, and we suppose that the kernel has most of that |
| Ask only the senders that have reported to the job | A sender's first report for a job may be the one in flight |
| Longer rounds, or one reducer a node | Measured in 2891. One delays every receipt, and the other wastes cores in a burst |

**Capacity is still not established.** A hold takes over five minutes of a quiet machine, a search takes several for each release, and none was run. Pooling is about an eighth of a busy reducer's time, so [3162](3162-native-passes-for-pooling.md) should add only about 2%.
