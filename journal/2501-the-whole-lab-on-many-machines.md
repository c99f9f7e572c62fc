# The whole lab on many machines

**Question.** [A quarter of the lab](2002-a-quarter-of-the-lab-on-nine-nodes.md) fills 32 cores. The whole lab needs 36 for the cluster and about 30 for its load.
What saturates first with 36 reducers and 5,000 workers, and does the target hold there?

**Method.** Nine machines ran a node of four reducers each, with TLS, in three zones. Each node was held to four cores, and two more were left for the machine's network tunnel and the profiler.
Four machines of eight cores ran the load, as `docs/lab.md` says. They are virtual AMD EPYC machines, whose speeds can differ by a factor of two.

## The first run

This was `234e30d5`, with a hold of 120 s and no drain. The load began 21 s late, and the nodes that died were in another zone than the workers, so it shows only where the time goes.

| | Draws a second | The matcher's reducer | Other reducers | The largest reducer |
|---|---|---|---|---|
| Before the loss | about 19,000 | 1.0 core | 0.4 to 0.9 | 0.5 GB |
| 60 s after it | about 1,000 | | 0.7 to 1.0 | 2.3 GB, and rising |

The rates are four times those of one load machine. The matcher was full, as we had guessed. We had not expected the collapse: 30 s after the loss, 47% of the reducers' time still went to loading jobs.
