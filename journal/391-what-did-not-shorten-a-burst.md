# What did not shorten a burst, and one thing that would

[390](390-what-a-close-still-costs.md) found the busiest reducer's CPU to be the limit. Unless a row says otherwise, figures are from 12 quiet cores, and
are the median p99 in ms of 5 or 6 rounds of `burst`, each pair from one machine. Like runs differ by about 6 ms.

| Option | Without, and with | Verdict |
|---|---|---|
| An idle reducer borrows sealed jobs from a sibling's queue, and sends back their results | 147 to 140 as a sketch; 148 to 150 as built, with CPU from 3.6 to 3.9 s a million | Dropped. The busiest still pooled 23 jobs in two traced rounds: its siblings have votes and receipts to handle until near the end |
| That, with turns of 2 ms and idle passes of the loop between them, so that a vote waits for two turns and not five | 150 to 147, and 156 to 154, with CPU up by a tenth | Dropped. Both are in `experiments/borrowed_pooling.patch` |
| Those turns alone, with 3 reducers on 3 shared cores | 96, 88 and 94 to 104, 102 and 113. p50 fell by 9 | Dropped, as in [261](261-the-cost-of-a-close.md) |
| Batches of 1 MB | 147 to 149 | |
| A switch interval of 2 ms | 147 to 137, and 150 to 148. Given to half of a cluster's reducers under steady load, it changed their CPU by 0.2% in four runs | Noise |
| Gathering for 8 ms, not 4, under steady load | CPU from 44 to 40, and receipts from 13 to 16 ms at p50 | Dropped, since it delays receipts |
| Four fewer copies of each frame | Not built. All of `memmove` is 250 µs a job, in about 25 copies | 2% at most |

## A core for each reducer, from its start

[331](331-huge-pages-and-one-core.md) pins a reducer only once it has been busy for half a second, and says that a light load or a burst is better
served by whichever cores are idle. That guess seems wrong. We pinned each reducer by its number, with all its threads, from its start:

| | Not pinned | Pinned |
|---|---|---|
| `burst`, two runs | 150, 156 | 142, 132 |
| Steady p50 and p99, one run | 20 and 30 | 16 and 22 |
| Steady CPU, s a million | 45.1 | 39.6 |

This is the largest gain that is left, and it is not built. 331's objections stand: two clusters on a machine would choose the same cores, and heavy
pooling would inherit one. Also, each pair of pinned runs of `burst` took 80 s from start to end, where 25 were due, and we did not find out why.
The next step is a home core for only the loop's and the log's threads, which a reducer leaves while it waits for it.
