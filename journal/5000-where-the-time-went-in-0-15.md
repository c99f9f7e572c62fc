# Where the main job's time goes in 0.15.0

The main job is 200 jobs of 2,000 shards of 20 rollouts, on 600 real workers of 256 slots. Rollouts take 8 s on average, their length depends on their outcome, and six workers are 20 times slow.

## At full size

These two runs were made before the redesign began, on borrowed machines, and were not repeated. Nine virtual machines each had a node of four reducers on four cores, with TLS. Five machines of eight cores had the workers.
In the second run, three nodes lost power at 279 s. The first has no audit or latencies, since its script had a bug.

| Seconds, as half, 90% and last | No fault | A zone's nodes lost | The limit |
|---|---|---|---|
| A worker starts its first rollout | 1, 1, 1 | 1, 1, 1 | 0 |
| A worker starts its last | 477, 490, 531 | 545, 545, 559 | About 420 |
| The team holds a result | Last: 531 | 387, 509, 604 | 283, 445, and 490 to 530 |
| From a job's last counted rollout to its result, in 90 jobs that gave up no draw | | 0.55, 10, 26 | 0.003 |
| The same, in the 110 others, which also wait for draws to be overdue | | 3.3, 12, 21 | |
| Sound slots that ran, and that waited for the cluster, until the queue ran out | 91%, 9% | 85%, 15% | 100% |
| A reducer computes, is in the kernel, queues for a core, and waits | 47%, 6%, 8%, 39% | 46%, 5%, 7%, 42% | |
| Disks are busy | 19% | 20% | |
| Reducers' CPU for a rollout | 1,150 µs | 1,060 µs | 15 |

## On one machine of 32 cores

Two runs on an AMD EPYC, with three nodes of four reducers on 12 cores and no TLS, and the load on the other 20. They had 30 jobs on 150 workers of 512 slots, with rollouts of 4 s, which offers the full size's 19,000 scores a second.
The machine also did some light work: a type check during the first, and reading during the second.

| Seconds, as half, 90% and last | Run 1 | Run 2 | The limit |
|---|---|---|---|
| A worker starts its first rollout | 1, 1, 1 | 1, 1, 1 | 0 |
| A worker starts its last | 91, 91, 102 | 89, 93, 95 | About 63 |
| A worker ends its last | 102, 111, 116 | 102, 110, 114 | |
| The team holds a result | 83, 106, 115 | 86, 105, 113 | 71, 89 to 96, and 102 to 104 |
| From a job's last counted rollout to its result, in the 8 and 11 jobs that gave up no draw | 0.66, 1.5, 1.8 | 0.55, 0.86, 3.0 | 0.003 |
| The same, in the others | 1.7, 5.9, 6.6 | 2.9, 6.6, 15 | |
| Scores a second, until the queue ran out | 14,165 | 14,070 | 19,000 |
| Sound slots that ran, and that waited for the cluster | 75%, 25% | 75%, 25% | 100% |
| The nodes' 12 cores compute, are in the kernel, and are idle | 59%, 7%, 34% | 59%, 8%, 33% | |
| Reducers that queue for a core | 1.35 | 1.20 | |
| The busiest reducer's core | 0.88 | 0.89 | |
| The disk is busy; the machine sends | 32%; 32 MB/s | 34%; 30 MB/s | |
| CPU for a rollout: nodes, workers | 642, 1,311 µs | 661, 1,283 µs | 15 on the nodes |

All 60 results were right.

## How the limit was counted

The times are those of an ideal schedule: the sound workers' slots, smallest job first, with no delay and no foresight, waiting for every draw. The last start is the work over those slots.
The 15 µs multiply measured costs by supposed counts: 5 to read and write frames, 1 for handshakes, 1.4 to sync three disks, 1.8 for inner messages, 3.1 for columns, and 3 for the close and the archive. A close's 3 ms are those of reading, hashing and summing 40,000 rows on three replicas.

## What it shows

- **The machines were busy.** The busiest reducer was at nine tenths of a core, and slots waited for it. At full size, half of the reducers' samples were in `scheduler/` and `dispatch/`, a third in `server/` and `reducer/`, and under a tenth in `protocol/` and `storage/`. The largest file had 9%, so no local fix helps. Each rollout is Python objects in a home, a matcher, a host and three replicas.
- **The tail.** By the counts, the last jobs waited for a few long draws, as they do in the ideal schedule. At full size, sixteen others closed within one second after waiting 3 to 26 s. What held them was not traced.
- **A whole lab collapses.** On the nine nodes, `simulate lab` fell from 22,000 draws a second to 1,500 before any node was lost. One reducer stayed at a full core and grew to 1.6 GB.

So each machine must have less to do. [5001](5001-the-table-of-draws-and-the-frame.md) has the design.
