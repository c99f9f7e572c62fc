# The whole lab on many machines

**Question.** [A quarter of the lab](2002-a-quarter-of-the-lab-on-nine-nodes.md) fills 32 cores. The whole lab needs 36 for the cluster and about 30 for its load.
What saturates first with 36 reducers and 5,000 workers, and does the target hold there?

**Method.** Nine machines ran a node of four reducers each, with TLS, in three zones. Each node was held to four cores, and two more were left for the machine's network tunnel and the profiler.
Four machines of eight cores ran the load, as `docs/internals/lab.md` says. They are virtual AMD EPYC machines, whose speeds can differ by a factor of two.

## The first run

This was `234e30d5`, with a hold of 120 s and no drain. The load began 21 s late, and the nodes that died were in another zone than the workers, so it shows only where the time goes.

| | Draws a second | The matcher's reducer | Other reducers | The largest reducer |
|---|---|---|---|---|
| Before the loss | about 19,000 | 1.0 core | 0.4 to 0.9 | 0.5 GB |
| 60 s after it | about 1,000 | | 0.7 to 1.0 | 2.3 GB, and rising |

The rates are four times those of one load machine. The matcher was full, as we had guessed. We had not expected the collapse: 30 s after the loss, 47% of the reducers' time still went to loading jobs.

## Two more runs

Both drew older processors than the first, and both collapsed **before** the zone's loss. So they say nothing about the fix of [2660](2660-a-lost-zone-made-jobs-load-for-ever.md), and we do not know whether the processors or the commits made the difference.

| Commit | Draws a second at 20 s | At 60 s | At 120 s | The matcher's reducer | Its profile at about 100 s |
|---|---|---|---|---|---|
| `0d9a2c02` | 13,700 | 2,300 | 200 | 0.9 core, and 1.5 GB by the end | 61% in `Fleet.is_wave`, which walked the fleet for each silent worker |
| `7c04925c`, without that walk and with lots | 11,400 | 1,100 | 100 | 0.9 core, and a steady 0.4 GB | Flat: 18% ticks, 15% workers' fates, 13% sorting letters, 7% collection |

Meanwhile the other reducers fell to a third of a core, which is what they use with no load at all on these machines.

We had taken the walk for the cause, and it was only the largest cost. In both runs the matcher spent much of its time on hosts' questions about silent workers, before any zone was lost.
Our guess is that a matcher which lags makes living workers look silent, and their grants lapse, so that its lag feeds itself. That is not confirmed.
The next step is to reproduce it in virtual time, with a matcher whose letters cost time, before borrowing machines again.

No run was audited, and no job ended in any of them. The three took about 32 core-hours.
