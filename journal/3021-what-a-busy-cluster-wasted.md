# What a busy cluster wasted

**Problem.** `tenfold` at 450 jobs a second for 20 s was slower than on 0.9.0, in turns on 12 cores. In the first run of this release, the cores waited 304 s for their host, and 7 submits got no answer.

| | p50, ms | p99, ms | CPU seconds per million reports |
|---|---|---|---|
| 0.9.0 | 210, 221, 213 | 633, 510, 544 | 14.4, 14.7, 14.6 |
| Before these changes | 2,810, 313, 334 | 9,750, 720, 735 | 17.5, 15.8, 15.5 |

**Wrong guesses.** We undid four changes to how the loop shares its time, for two runs of 16 s each. The first and the last run had no change, and differ about as much as any others. So all four stay.

| Undone | p50, ms | p99, ms |
|---|---|---|
| Nothing | 310, 224 | 1,310, 511 |
| Pooling's smaller share | 248, 223 | 589, 456 |
| 100 sockets a turn, in one run | 262 | 546 |
| Writing in the flush's pass | 254, 243 | 548, 531 |
| Home cores, in one run | 231 | 604 |
| All four | 195, 238 | 585, 490 |

**One rerun made pooling five times dearer.** A profile at the full rate gave pooling a quarter of the loop. A rerun gives its job provenance, and Python then went through every worker and every report.
Now it goes through those that have some. Pooling 2,000 reports with three reruns took 3.26 ms at least, 2.55 with the change to `for_pooling`, and 2.21 with that to `Draws` too. With no rerun it takes 0.65.
The machine was busy: a later pair gave 2.49 and 3.94 for the second step, while the job with no rerun slowed by half too. In 300 random jobs, results kept their bytes. The rest is mostly the estimator's rules for lost draws.

**The budget for asking senders could stay open.** It learned their number only from a poll that all confirmed, which a busy cluster may never have. `Ingest.hurry` alone took 1% of a reducer at 3 nodes, and 7% at 48.
A reducer now takes each other one to have at least its own number of senders. In virtual time, a client is asked at most 3 times for 12 closes, not 12. The gain in CPU was not measured alone.
