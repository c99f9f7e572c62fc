# What a light load costs

## The problem

`staggered` wrote 140 bytes a report to each disk against a target of 100, and cost 47 CPU seconds a million with one reducer a node, against 33.

Both were from one round of 200 jobs. That is 20 s on a new cluster, with the load rising for half of it and falling for the rest. So we looked at
a longer run in parts: `staggered --reducers 1 --rounds 6`, once, with the load on the same 4 cores and a real disk.

| | Bytes a report, on each disk | CPU seconds a million |
|---|---|---|
| 15 s, from about 20 s on | 123 | 31.6 |
| The next 15 s | 76 | 33.0 |
| All 1,200 jobs | 97 | 35.8 |

## Bytes

The rest over 76 is the zeros that fill a log's file before its first use ([291](291-writing-the-log-once.md)): about 50 MB for that reducer, once
after each start. No file can be reused until its jobs have closed, so a run of 20 s pays for all of them. Four reducers a node pay more.

We left that. Filling files at the start would only move the bytes out of the timed part. With no zeros, each sync would commit the file system's
journal, which this figure does not count. Smaller segments would rewrite long jobs more often.

## CPU

An idle cluster, in thousandths of a core, over 8 s:

| | 3 reducers | 12 reducers |
|---|---|---|
| Reducers' event loops: ticks and heartbeats | 91 | 360 |
| Reducers' other threads, mostly gRPC's | 27 | 77 |
| etcd | 87 | 91 |
| Supervisors | 59 | 48 |

At 40,000 reports a second, that is 7 and 14 s a million, and twice as much in a run of one round.

| Tried | Outcome |
|---|---|
| **A supervisor reads the membership only when its own ledger member has applied something,** or has no leader, or after 11 s | Kept: 265 became 243, which is 0.5 s a million |
| A heartbeat waits for the next frame to that peer, if one went in the last 15 ms | No gain: 216 and 213 s a million against 207 and 206, with 12 reducers at 8 jobs a second. The trial wrapped each send in Python, which may hide a small one |
| gRPC's older poller, by `GRPC_EXPERIMENTS` | 243 became 217. Not kept: no fault test has run on it, and the names change between releases |
| Asking one member at each poll, in turn | Not built. A lost quorum would be noticed one poll later |

What is left is 33 ticks a second in each reducer, at 0.9 ms each with their heartbeats, which is the price of noticing a failure in 0.12 s. Under the load, a
third of a reducer's samples are reading a client's message and writing its receipt.
