# The limits, on a quiet machine

## The questions

The whole lab needs 30 cores to itself, and no smaller run has shown its stalls ([5362](5362-a-conviction-stalled-the-lab.md)). One borrowed machine of 32 cores is the least that answers these:

1. Why does the lab fall from 24,000 to 18,000 draws a second after its zone is lost, and what do its leader and its replicas spend their time on?
2. Does it hold for ten minutes and drain, and what do its slowest jobs wait for?
3. What is the highest rate that 12 cores carry?

Two more need separate machines:

4. Does the lab hold for ten minutes and drain on three machines of four cores, with TLS, when its leader's machine is lost? Its load needs four of eight cores.
5. Does the main job keep its time when its 600 workers are on many small machines, zones are 2 ms apart, and the leader loses power at the peak? 24 machines of two cores are the fewest that hold those workers.

## The lab on one machine

Each row is one run of `lab --seed 42 --hold-s 240 --drain-s 0`, with three nodes on 12 cores and a sampling profiler in each reducer. The first held for 300 s.
Each adds to the row above, along with other changes, and these machines differ by up to 1.6 times in speed. So the rows show causes, and not the size of each gain.

| After | Scores a second | The nodes' cores | The wait for the service in s: median, p99, worst | The longest waits were for |
|---|---|---|---|---|
| Survivors are not taken for slow | 19,041 | 3.56 | 0.70, 24, 84 | A new leader's lengths, and its loading |
| [Longest lengths, fewer trips](5661-a-takeover-at-the-labs-size.md), cheaper turns | 21,721 | 2.86 | 0.22, 4.7, 11 | Loading, with the smallest jobs last |
| Ending jobs load first. A review takes a step a turn. A last end gets an extra turn | 21,833 | 2.57 | 0.20, 2.0, 8.4 | Saves, since extra turns ran back to back and took 42% of the leader |
| Extra turns get a tenth of a core. [No AVX-512](5662-sorts-on-zen-4.md) | 21,848 | 2.73 | 0.16, 3.3, 7.0 | Only the takeover. Outside it the worst was 0.6 s |

Spreading the review cut its turns from 0.14 s to 0.05 at the median, and from 0.51 to 0.17 at p99.

## The lab on three machines

[The manual](../docs/internals/lab.md#measured) has the figures of `dd9d030d`. Of its 124 waits of over 3 s, 117 fell in the minute around the leader's loss.

| Map phases that ended | Jobs | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| Before the zone was lost | 1,665 | 0.24 | 0.41 | 0.72 | 1.4 |
| From 2 s before its leader was, to 22 s after | 176 | 6.0 | 21 | 32 | 34 |
| From 100 s after that to the hold's end | 1,159 | 0.30 | 0.68 | 2.0 | 3.2 |
| In the drain | 2,181 | 0.30 | 0.84 | 1.7 | 23 |

The new leader was on the slowest machine, and took 35 s to load its jobs, in turns about 0.5 s apart. We did not profile it, and did not trace the 23 s in the drain.

**What stands in the way.** One core does all of a task's scheduling. At the lab's rate it is 0.55 to 0.65 busy with no closes, and 0.9 to 1 with closes and convictions.
The profile is flat: decisions 42%, writes 20%, answers 10%, hearing 8%, and its own replica 6%. A turn takes 38 ms and comes every 80, so the median cannot fall much below 0.15 s.
A takeover adds 3 ms a job to that core. A p99 of 0.25 s through a lost leader needs a task's jobs split over several leaders, or a standby that has read them already.

## The main job in three zones

200 jobs of 40,000 rollouts ran on 600 real workers, on 24 machines of two cores. Round trips between zones took 4 ms, and the nodes had TLS.
The leader's node was cut off and lost power at 297 s. This is one run of `dd9d030d`. All 200 results were right, with a bias of -0.08 standard errors and 0.1% extra rollouts.

It took **474 s**. The limit is the ideal schedule, with no delays and only the sound slots. That took 500 s here, since it waits for every draw of its own.

| Seconds | Half | 90% | Last |
|---|---|---|---|
| A worker starts its first rollout | 1 | 1 | 1 |
| A worker starts its last | 416 | 416 | 416 |
| A worker ends its last | 452 | 463 | 475 |
| The team holds a result | 280 | 441 | 474 |
| The same in the ideal schedule | 285 | 449 | 500 |
| From the last counted rollout to the result, in the one job that gave up no draw | | | 0.05 |
| The same in the other 199, which also wait for draws to be overdue | 1.2 | 3.3 | 7.9 |

| Until the queue ran out, at 411 s | |
|---|---|
| Scores a second, and sound slots that ran | 18,918, and 100% |
| A node computes, is in the kernel, and queues, in cores of its four | 0.37 to 0.55, 0.08, and 0.06 |
| A node is idle, and its disk is busy | 71 to 80%, and 9% |
| A node sends | 12 to 46 MB/s |
| CPU for a rollout, on the nodes and on the workers | 84 and 507 µs. The nodes' limit is 15 |

The nodes mostly wait, and the slots never do. The tail after 416 s is draws that had already started.

## The burst, in turn with `a0584c2e`

| Seconds at p99, three runs each | `a0584c2e` | `868dff8a` |
|---|---|---|
| A team reports the rollouts | 0.80, 0.57, 0.49 | 0.58, 0.58, 0.50 |
| Any worker runs each | 0.70, 0.61, 0.48 | 0.66, 0.61, 0.58 |
| 8 metrics and 50 groups | 2.8, 2.5, 2.0 | 3.6, 2.9, 3.1 |
| The same, in ms of CPU a job | 167, 148, 122 | 232, 183, 192 |

So the first two gained nothing, and **the third got worse**. We suspected the loss of AVX-512, but it took 6.3, 2.6 and 2.9 s with that, and 4.5, 6.1 and 3.0 without.
One close takes 65 to 80 ms in a single process, and the slowest bursts took 390 a job. That suggests that jobs are pooled twice once a burst runs long, perhaps by [lending](5562-lending-by-work-left.md). It is not traced.
