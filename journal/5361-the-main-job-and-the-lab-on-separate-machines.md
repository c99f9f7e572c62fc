# The main job and the lab on separate machines

## The question

One machine of 32 cores has run the main job's full rate on real workers, and its full size only on stand-ins: 600 workers are 1,200 processes.
It also hides TLS, a real network, and disks that are not shared. So:

1. Do three machines of four cores carry the main job at full size, on real workers, through a loss of power at the leader? Where does the time go?
2. Do they carry the whole lab through its lost zone, with every gate?

The smallest cluster for the first is three nodes of four cores and five machines of eight for the workers, as in [5000](5000-where-the-time-went-in-0-15.md). The second needs one of those five.

The first lab showed stalls, and its load was short of cores. So a third question went to one machine of 32 cores, which is how the targets are stated (three nodes on 12 cores):

3. With those stalls fixed, what holds back the whole lab's latency, and what do its nodes spend their time on?

## The main job at full size

200 jobs of 2,000 x 20 rollouts ran on 600 real workers of 256 slots, six of them 20 times slow. The nodes had TLS.
At about 280 s the leader's node was cut off and lost power, and it stayed down. This is one run, made before shard functions and the table of evidence landed.

All 200 results were right, with a bias of -0.01 standard errors and no extra rollouts. The run took **480 s**, and the mean job took 0.99 of its ideal.
The limit is the ideal schedule, which has no delays and uses only the sound slots. It draws its own lengths, so its last job varies from 490 to 530 s.

| Seconds, as half, 90% and last | Now, on three nodes | 0.15 on nine, with a zone lost | Ideal |
|---|---|---|---|
| A worker starts its first rollout | 1, 1, 1 | 1, 1, 1 | 0 |
| A worker starts its last | 416, 416, 416 | 545, 545, 559 | About 420 |
| A worker ends its last | 453, 466, 480 | | |
| The team holds a result | 284, 446, 480 | 387, 509, 604 | 285, 447, 503 |
| From the last counted rollout to the result, in jobs that gave up no draw (12 here) | 0.13, 0.22, 0.49 | 0.55, 10, 26 | 0.003 |
| The same in the others (188 here), which also wait for draws to be overdue | 1.8, 4.9, 8.2 | 3.3, 12, 21 | |

| Until the queue ran out | Now | 0.15 | The limit |
|---|---|---|---|
| Scores a second | 18,890 | | |
| Sound slots that ran | 100% | 85% | 100% |
| The nodes' CPU for a rollout | 87 µs | 1,060 µs | 15 |
| The workers' CPU for a rollout | 565 µs | About 1,500 | |
| A node computes, and is in the kernel, in cores of its four | 0.35 to 0.59, and about 0.1 | | |
| A node is idle | 69 to 75% | | |
| The leader, in cores | 0.40 | | |
| Disks are busy | 7 to 10% | 20% | |
| The workers' machines are idle | 61 to 70% | 3 to 31% | |

- **The nodes mostly wait, and the slots never do.** So the job's time is now its rollouts' own.
- **The tail,** from 446 to 480 s, comes after the queue ran out at 416 s. Only draws that had started were left.
- **The takeover** cut one second's starts from about 19,000 to 12,939. The next second had 24,166.

### In turn with 0.15

`3b9905a5`, which has every feature, and 0.15 took turns on one machine of 32 cores. The nodes had 12 of them, with no TLS.
The job was smaller: 16 jobs on 150 workers of 512 slots, with rollouts of 4 s. Its queue runs out after half a minute, so idle time weighs more in the CPU than at full size.

| | 0.15 | Now |
|---|---|---|
| Seconds until all were final | 91, 103, 79 | 60, 60, 60 |
| Thousands of scores a second | 10.8, 8.5, 12.6 | 18.3, 18.3, 18.3 |
| Sound slots that ran | 57%, 45%, 67% | 100% each |
| The nodes' µs for a rollout | 788, 724, 687 | 129, 120, 99 |
| The workers' µs for a rollout | 1,384, 1,399, 1,208 | 368, 306, 252 |
| Bias toward slow outcomes, in standard errors, over only 16 jobs | -0.11, +0.07, -0.22 | -0.01, -0.26, -0.31 |
| Seconds that the machine's cores waited for their host | 356, 182, 78 | 117, 13, 0 |

All results were right. The bias has a standard error of about 0.25 in each run.

## The lab

Each run has `--hold-s 300`, and loses a zone in the middle of the hold. [5362](5362-a-conviction-stalled-the-lab.md) has the runs between these.

The first run, of seed 41, was on the separate machines. All 3,707 jobs were final and exact. Bias was +0.06 and -0.11, 98% of intervals covered, their widths were 1.09 and 1.17, the time 1.06, and extra rollouts 1.3%.
But it held only 17,983 scores a second, with a p99 of 33 s and 3.8 cores, and its load failed its gate. One worker was banned by hand at 716 s, to time a ban.

The last run was `a5fb2636` on the one machine, with the new seed 42 and its whole drain. It passed every gate, and [the manual](../docs/internals/lab.md#measured) has its figures.

| Seconds from a map phase's end to the result | Half | 90% | 99% | Last |
|---|---|---|---|---|
| All 3,797 jobs | 0.16 | 0.50 | 2.9 | 192 |
| Their wait for the service | 0.16 | | 2.6 | 47 |
| For a cross-check | 0 | | 0 | 167 |
| For an earlier draw | 0 | | 0 | 37 |
| For a silent worker | 0 | | 0 | 34 |

36 jobs took over 3 s. The nodes used 2.57 of their 12 cores in the hold, and the load 3.0 of its 18.

- **The limit is probably the leader's one core.** The busiest reducer ran at 0.7 to 0.97 of a core. From 30 s after the zone's loss, 17,000 to 19,000 draws ended a second, where 24,000 had. The rate was back at 22,000 after 190 s.
  That dip is why the means over the hold miss. It was not profiled.
- **One sound machine was convicted,** which the test's odds should all but rule out. It was probably the one verdict of "less scattered", which touched three jobs. The cause is unknown.
