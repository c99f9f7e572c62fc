# The last full-size runs of 0.16

## The questions

These need 32 cores that run nothing else, so one borrowed machine of that size:

1. Does the highest rate hold for 300 s with flat memory? It has been held only for 20.
2. What do the changes to a takeover gain in the whole lab, and after a restart of all nodes?

These need separate machines, as [before](5660-the-limits-on-a-quiet-machine.md):

3. What is the lab's latency now on three machines of four cores, with TLS, when its leader's machine is lost?
4. Where does the main job's time go now, with 600 real workers on 24 machines and a lost leader?
5. That lab came out worse than the one before. Is that the code, the machines, or the closer faults? Two clusters of three run the old and the new code side by side, and then swap.

## The main job in three zones

This is one run of `17e88ff7`, set up as [before](5660-the-limits-on-a-quiet-machine.md#the-main-job-in-three-zones). The leader's node was cut off and lost power at 296 s.
All 200 results were right, with a bias of +0.04 standard errors and 0.1% extra rollouts.

It took **474 s**. The limit is the ideal schedule, with no delays and only the sound slots. Its queue runs out at about the same time, and it took 558 s, since it waits for every draw of its own.

| Seconds | Half | 90% | Last |
|---|---|---|---|
| A worker starts its first rollout | 1 | 1 | 1 |
| A worker starts its last | 416 | 416 | 417 |
| A worker ends its last | 452 | 465 | 475 |
| The team holds a result | 281 | 442 | 474 |
| The same in the ideal schedule | 284 | 445 | 558 |
| From the last counted rollout to the result, in the one job that gave up no draw | | | 0.07 |
| The same in the other 199, which also wait for draws to be overdue. p99 is 5.3 | 1.1 | 3.0 | 6.4 |

| Until the queue ran out, at 412 s | |
|---|---|
| Scores a second, and sound slots that ran | 18,896, and 100% |
| A node computes, is in the kernel, and queues, in cores of its four | 0.37 to 0.65, 0.09, and 0.06 |
| A node is idle, and its disk is busy | 74 to 77%, and 6% |
| A node sends | 13 to 47 MB/s |
| A machine of workers is idle | 69 to 84% |
| CPU for a rollout, on the nodes and on the workers | 88 and 459 µs. The nodes' limit is 15 |

The nodes mostly wait, and the slots never do. The tail after 416 s is draws that had already started.

## The main job beside 0.15

Sixteen jobs ran on 150 real workers of 512 slots, with rollouts of 4 s, on one quiet machine of 32 cores. The nodes had 12 of them, and no TLS. The two releases took turns, and every result was right.

| | `1329b6b0` | `ba436cb6` |
|---|---|---|
| Seconds in all | 81, 78, 85 | 59, 61, 60 |
| Scores a second | 12,093, 12,916, 11,709 | 18,347, 18,335, 18,302 |
| Sound slots that ran | 64%, 68%, 62% | 100% |
| The nodes' µs for a rollout | 677, 712, 628 | 111, 106, 106 |
| The workers' µs | 1,314, 1,218, 1,181 | 293, 266, 276 |

0.15's first two runs also waited for their host. Half of so short a run is its tail, in which the nodes' upkeep has few rollouts to share it.

## A restart of all nodes

`peak_rate --workers 5000 --mean-s 20 --jobs 2000 --rollouts 4000 --fault restart-all --apart` took turns on a quiet machine. Between the two commits is [the loading of jobs together](5800-loading-jobs-together.md).

| Seconds after the nodes' start | `50986bb0` | `801cb15a` |
|---|---|---|
| Starts are at 90% | 14.4, 5.4, 13.5 | 8.7, 9.7, 10.3 |
| Busy slots are | 16.8, 12.7, 10.9 | 10.1, 11.3, 11.8 |
| Every node is healthy | 18.8, 16.3, 16.7 | 12.5, 13.1, 15.0 |
| The worst wait for a result, from 10 s on | 5.1, 2.6, 3.6 | 1.0, 1.0, 1.7 |

The target of 10 s is just missed. Before the fault, a rollout cost the nodes 114 to 118 µs in the first and 109 to 119 in the second. One result waited 11 s before any fault, in the first run of each. We did not trace that.

## The highest rate, for 300 s

The borrowed machine lost 12 to 31% of its time to its host, and `a8f9d81f` carried 332,000 a second there, at 30 µs. A hold of 20 s gave 327,000, and one on a disk in memory 330,000. So the rate holds, and the disk is no limit.
The largest reducer grew from 352 to 485 MB in the hold, so memory is not shown to be flat. The rate swung between about 50,000 and 900,000 every four seconds, and all 2,603 results were right.

## The lab on three machines

This is one run of `17e88ff7` with `--seed 44`. The leader's node lost power 4 s after its zone's workers, where it had 18 s before. One Python loop took 70 ms on the new leader's machine.

| Map phases that ended | Jobs | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| Before the zone was lost | 1,658 | 0.38 | 0.77 | 1.7 | 4.3 |
| From 2 s before that to 25 s after | 66 | 20 | 69 | 87 | 87 |
| In the next 35 s | 72 | 5.1 | 37 | 47 | 53 |
| In the next 140 s | 909 | 0.95 | 2.4 | 4.6 | 17 |
| In the hold's last 100 s, when a profiler twice paused the leader | 867 | 1.2 | 4.0 | 8.1 | 11 |
| In the drain | 2,456 | 0.84 | 1.8 | 4.0 | 35 |

Twelve submits were refused with 503 after the loss, so **the run fails its gate `final`**. The other 6,028 results passed the audit, and all 25 broken machines were convicted, and no other.
The new leader's core stayed full to the end of the hold. Its passes were so long that its polls of the ledger kept timing out. Its profile is flat: turns 40%, saving 20%, peers' frames 11% and answers 9%.

### Was it the code?

The earlier run's worst wait was 34 s. So two clusters ran both commits side by side, with holds of 240 s, no drain, and the same close faults, and then swapped. Jobs that were still open at the end are left out, so the tails may be longer.

| Cluster | Commit | Scores a second | Refused | The service's wait in s: half, p99, worst |
|---|---|---|---|---|
| A | `50986bb0` | 19,157 | 41 | 1.3, 84, 98 |
| A | `ba436cb6` | 16,830 | 0 | 1.8, 68, 84 |
| B | `50986bb0` | 19,995 | 0 | 1.1, 34, 47 |
| B | `ba436cb6` | 20,561 | 0 | 0.9, 14, 22 |

The old code waits as long or longer on the same machines, so the machines and the faults explain the worse run. Quicker loading halved the tail on B. On A, whose machines took 50 to 99 ms for one Python loop, it gained little, and the rate was lower.
These are two pairs. What stands in the way is still one core for a task.

## The burst, beside 0.15 and the peers

Three nodes of four reducers had 12 cores of a quiet machine, and the load had the other 20. A team reported 200 jobs of 40,000 single rollouts through the SDK, and then all their last shards at once.
PostgreSQL 18, with packed rows and a synchronous standby, and Valkey 9 took the same load in turn. They compute only a mean and its error. Every result was right.

| | p99 in s | µs of CPU to save a rollout |
|---|---|---|
| `1329b6b0` | 8.2, 8.5, 7.2 | 81, 78, 73 |
| `c324ec9c` | 0.27, 0.29, 0.28 | 28, 29, 27 |
| PostgreSQL | 0.116, 0.116, 0.096 | 5.2, 5.6, 5.3 |
| Valkey | 0.115, 0.109, 0.114 | 1.6, 1.5, 1.5 |

`closing_burst` is harder, since it adds lost draws. Its first two columns took turns on one quiet machine. The third ran alone on another, where the second run waited 280 s for its host, and the third waited 1,240 s and timed out.

| p99 in s | `50986bb0` | `f49fdb7b` | `c324ec9c` |
|---|---|---|---|
| `sdk` | 0.46, 0.52, 0.50 | 0.44, 0.48, 0.51 | 0.42, 0.50 |
| `metrics` | 3.4, 3.4, 3.0 | 2.2, 2.2, 2.2 | 2.3, 6.2 |

The busiest reducer computes for nearly all of that time, so only less work for each job would shorten it.
