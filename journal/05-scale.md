# Scaling out

## The problem

The targets: throughput grows at 0.8 of linear or better from 3 to 12 nodes, `tenfold` has a p99 of 1 s, and
600 separate worker machines get their results through the loss of a node. On separate machines:

- **600 worker machines were met**, at `92b7d8c` (0.2.0). With 606, the p99 through the loss of the ledger's leader
  was 0.33 s, and the worst job took 1.01 s. That is one run.
- **Throughput missed**: 0.65 of linear from 3 to 12 nodes at `6ba23c8`, in [the fifth attempt](#the-fifth-attempt). While
  those machines were quieter, runs with no audit gave 0.75 to 0.79. On other machines it was 0.65 at `ad31cb4`, and 0.54 at
  `92b7d8c` with three reducers a node in place of two.
- **`tenfold` was met** on 3, 6 and 12 nodes, at `093f1b6` in [the third attempt](#the-third-attempt).

On one machine with a core a node, [sparing the ledger's leader](#sparing-the-ledgers-leader) gave about 0.8, too near
the target to call it met. [A larger cache of closed jobs](#a-larger-cache-of-closed-jobs) helped short runs, but doubled the
collector's pauses in long ones, and was not kept.

## The fifth attempt

The build was `6ba23c8`, which spares the ledger's leader, with `--reducers 2` and etcd 3.4.16. The [method](#method) is that of
the second attempt. Twelve virtual AMD EPYC machines of 4 cores served every run, for an hour, with tunnels as before. One Python
loop took 30 to 125 ms on them.

- To use every machine at every size, four 3-node clusters ran at once, or two of 6. Earlier attempts used only the first
  machines, so each group's figures are in the order of its machines.
- The load came from eight machines of 8 cores, shared equally among the clusters: 22 parts with `--teams 5`, or for 3 nodes,
  11 parts with `--teams 3`. In audited runs, batches were at most 7.2 ms late at p99, but for one marked ‡.
- Each reducer had a probe that timed the garbage collector, and counted ledger reads of jobs that it had seen close.
- To save time, a run whose p99 was over 1 s was not audited. Nor were those marked †, which were made for a comparison. Every
  other run passed the six gates, with `saved` taken over every worker.

### Throughput

The machines slowed as the hour went on. With two reducers, the host took 0.1 to 1.7% of their time in each run of the first 35 minutes,
on average, and at most 11% of any one's. In the rest it took 0.8 to 5.7%, and up to 35%. We split the runs there **after seeing
them**. The p99 of every run, in seconds:

| Nodes | R | First 35 minutes | The rest |
|---|---|---|---|
| 3 | 170 | | 1.02, 0.82, 0.71‡, 0.92 |
| | 180 | 0.56, 0.87, 0.55, 1.04 | |
| | 190 | 1.13, 0.73, 0.84, 0.93 | 1.03, 1.35, 1.03, 1.71 |
| | 200 | 1.30, 0.89, 0.76, 1.09 | 0.996, 0.87, 1.25, 1.55 |
| | 220 | 11.7, infinite, infinite, 1.30 | |
| 6 | 300 | | 0.88, 0.75; 0.60, 1.16§ |
| | 330 | 1.11, 0.70 | 1.08, 1.38 |
| | 360 | 1.34, 1.01 | |
| 12 | 400 | | 0.80 |
| | 440 | | 0.99, 1.06, 0.74 |
| | 480 | | 1.10, 1.17 |
| | 520 | | 1.05, 1.09 |
| | 560 | 1.12, 0.96† | 1.35, 1.14 |
| | 600 | 0.86†, 0.84†, 1.19 | 1.76, 1.43 |
| | 620 | 1.07 | |
| | 640 | 1.41, 1.72 | |

‡ The host took 63% of the teams' machine, and batches were 20 ms late at p99. § It took 50% of that machine.

The earlier attempts mostly had one run a rate. Here we take the highest rate at which most runs passed:

| | 3 nodes | 6 nodes | 12 nodes | Of linear, 3 to 6 | 3 to 12 | The steps allow, 3 to 12 |
|---|---|---|---|---|---|---|
| First 35 minutes, with **no audit** on 12 nodes | 190, and half at 200 | half at 330 | 600 | about 0.87 | 0.75 to 0.79 | up to 0.82 |
| The rest | 170 | 300 | 440 | 0.88 | **0.65** | 0.58 to 0.71 |

Only the second row has every gate, so it is the result: **a miss**. It may be generous, since two 3-node clusters passed 200 in that
time, which would give 0.55. The first row is not firm either: one of two runs at 560 failed. We did not run the old placement on
these machines, so we cannot say what sparing the leader gained.

- **The p99 of 12 nodes is flat near the limit**: 0.99 to 1.17 s in six runs of seven from 440 to 520. So a small change in the machines moves the
  limit a long way. We infer that one slow machine spoils a large cluster's p99, but only one small cluster in four. We did not test that.
- **Reducers fill before machines do.** At 600 in the first 35 minutes, those outside the ledger took 82 to 97% of a core, on machines
  of which none was over 83% busy. The leader's etcd took 98 to 119%, and the reducers beside it 35 to 44%.
- **Three nodes fall off a cliff.** At 220, two clusters left 635 and 241 of 6,600 jobs with no result. We did not read why. A
  reducer there reached 1.2 GB. In the other runs of this table, the largest took 410 to 690 MB.

### A larger cache of closed jobs

We raised `MAX_CACHED_JOBS` from 2,000, and its limit in bytes in proportion. The builds took turns on 12 nodes, with no audit:

| R | Larger cache | p99 with 2,000, s | With the larger | Reads of closed jobs, with 2,000 | With the larger |
|---|---|---|---|---|---|
| 560 | 20,000 | 1.12, 0.96 | 0.69, 0.63 | 5,322, 5,634 | 0 |
| 600 | 20,000 | 0.86, 0.84 | 0.88, 0.80 | 6,944, 6,682 | 0 |
| 640 | 20,000 | 1.41 | 1.10 | 8,927 | 0 |
| 640 | 8,000 | 1.72 | 1.45 | 9,392 | 275 |

The runs with 2,000 are also in the table above. The probe wrote its count only at a collection, so the counts are low. The p99 was lower in five pairs
of six, but 640 failed with both caches.

A run of 30 s hardly fills such a cache, and ends before most slow workers report. By the schedule, a job gets about 22 reports from
slow workers, 95 s after its map phase at the median. It gets about 2 retries and duplicates, after 2.5 s. At 600, the retries and duplicates
are three quarters of the reports that outlive the cache within a run. So we also ran 200 s at R = 80, on four 3-node clusters
at once, two with each cache and no audit:

| Cache | p99, s | Each node's longest collection, s | Largest reducer, MB | Reads of closed jobs |
|---|---|---|---|---|
| 2,000 | 0.81, 0.65 | 0.29 to 0.40 | 466, 443 | 138,000, 134,000 |
| 8,000 | 0.86, 0.85 | **0.46 to 0.83** | 524, 524 | 52,000, 52,000 |

**We kept 2,000.** The larger cache took the longest pauses past the 0.4 s after which peers take a reducer for silent, and did not lower
the p99. We infer that the collector walks the decoded results. A second cache of packed results alone would avoid that. We did
not build it.

These runs also show that **the method's 30 s flatter every size**. Three nodes had about the same p99 at 80 a second for 200 s as
at 180 for 30 s. We did not look for the highest rate that lasts.

### Two reducers or three

The runs with three came within six minutes of those with two, on the same machines, and had no audit.

| p99, s | Two | Three |
|---|---|---|
| 3 nodes, R = 190 | 1.13, 0.73, 0.84, 0.93 | 1.09, 0.73, 0.87, 0.95 |
| 12 nodes, R = 600 | 1.19 | 1.89 |

With three, the machines were 77 to 91% busy, and with two 63 to 83%. On 3 nodes, the largest reducer took 425 MB with three and 551 MB with two.
**`init` still picks three.** Three nodes showed no difference. Twelve have one run, in which the host took 2.8% of the time against 0.8%, and the
tunnels may be the whole cause.

## Sparing the ledger's leader

These runs had a core a node, on 32 cores of a virtual AMD EPYC with etcd 3.4.16. "Before" is `67c67dc`. The machine carried
about twice as much as in [earlier runs](#a-core-a-node), so compare only within this section.

### With the default limits, admission sets the rate

| `benchmarks/scaling.py` | p99 before, s | p99 after, s | Gates |
|---|---|---|---|
| 3 nodes, R = 140, two clusters of each build at once | 0.19, 0.18 | 0.23, 0.18 | pass |
| 12 nodes, R = 560 | 0.35, 0.66 | 0.43, 0.37 | pass |
| 12 nodes, R = 575 | 0.76 | 0.46 | pass before; `final` fails after, by 2 jobs of 13,800 |
| 12 nodes, R = 590 | 0.42 | 0.37 | `final` fails: 1 job of 14,160 before, 5 after |

At 150, in a run with no audit, two of four 3-node clusters left jobs with no result, at a p99 of 0.21 s. These are the rates at which
[`max_open_shards_per_reducer` refuses jobs](62-jobs-that-were-not-final.md), and most cores were still a quarter idle or more. So both builds reach about
linear growth here, but that measures a limit which grows with the nodes by definition.

The change may bring refusals a few percent earlier: the highest rate that passed was 575 before and 560 after, with one
run each at 575. A job needs room on three nodes, so we infer that some of the leader's goes unused once the rest are full.

The other runs below raised that limit tenfold, so that processors set the rate. They came from a scratch script with the
same load and pinning and **no audit**, so of the gates they show only that every job was final.

### The cause

At R = 720 the core of the ledger's leader was 2% idle, and the others 19 to 25%, bar one with a profiler attached. Its etcd took
47% of the core, and a follower's 22%. Placement gave each of the three less than half a share of jobs to hold, but a full
share to pool. So the leader's node was the first replica of most jobs that it held. A quorum hides a slow second
or third replica, but a result waits for the first.

We timed each step of each job's closing:

| Before | R = 860 | R = 960 |
|---|---|---|
| Jobs whose first replica was on the leader's node | 9% | 8% |
| The same, among the slowest 2% | **83%** | **76%** |
| Among the slowest 2%, jobs of 100,000 shards | under 1% | 1% |
| Mean lag of the event loop beside the leader | 39 ms | 54 ms |
| The same on other nodes | 7 to 15 ms | 8 to 16 ms |

### The options

Each figure is the p99 of one run on 12 nodes, in seconds, with that timing on.

| Option | R = 820 | 860 | 960 |
|---|---|---|---|
| No change | 1.70† | 0.93 | 0.93 |
| Charge each member a quarter of a replica, in place of a fifth | 0.62 | | |
| No member pools | | 0.69 | |
| The leader's node holds and pools nothing | | 0.48 | |
| **Charge the leader twice, and charge pooling in proportion** | | | 0.65 |
| and one batch in flight to the ledger, in place of four | | | 0.74 |
| 30 ms between a reducer's batches to the ledger | 0.66 | | |
| and the leader's node holds and pools nothing | | 0.34 | 0.65 |

† Several nodes stalled at once, and clients connected again. In this run only 25% of the slowest jobs had their first
replica beside the leader.

We chose the charge. Each reducer already knows who leads, so no format changes, and a wrong guess costs only balance.
Of 12 nodes, the leader's now holds no jobs until others lack room, each follower's 11% and each other 31%. Of 6, they hold
24, 43 and 63%. Three nodes have none to spare, and placed 20,000 jobs exactly as before.

The pause cut the ledger's transactions from about 900 a second to 340, and etcd's leader from 51% of a core to 43%. It did
nothing for the p99 at 960, and would hold a caller that submits jobs one after another to 33 a second.

### Figures

The p99 of every run, in seconds. On 12 nodes the builds took turns, and the runs pair off in order.

| Nodes | R | Before | After |
|---|---|---|---|
| 12 | 960 | 0.93, 0.78 | 0.53, 0.59 |
| | 1,040 | 1.65, 0.94 | 0.81, 0.86 |
| | 1,120 | | 3.57 |
| 6, a cluster of each build at once | 540 | 0.82 | 0.59 |
| 3, four clusters at once | 230 | 0.68, 0.55, 0.41, 0.80 | |
| | 260 | | 0.36, 0.32, 0.41, 0.38 |
| | 290 | | 0.45, 0.47, 0.43, 0.62 |
| | 320, both builds at once | 0.86, 0.70 | 0.58, 0.65 |
| | 330 | 0.80, 0.93, 0.66, 0.68 | 1.05, 1.28, 1.35, 1.35 |
| | 360 | | over 10% of jobs never final, in all four |

Three nodes place jobs alike in both builds, so their rows show the noise: the machine's speed drifted from minute to minute.
Their limit is 320 to 330. Twelve nodes carried 960 in both runs before, and 1,040 in both after. That is 0.73 to 0.75 of
linear before and 0.79 to 0.81 after, by steps of 8%. The p99 was lower in all four pairs. Earlier runs on 12 nodes, before
the change, gave 0.30 s at 450 and 0.49 s at 560 with the default limits, and 0.72 s at 720 with profilers.

### What is left

At 1,040 the nine nodes outside the ledger are 1 to 7% idle, so placement has little more to give. The ledger takes about
one core of the twelve. In the slowest jobs, the longest step is now the commit, at 0.26 to 0.36 s.

Over a quarter of the calls to the ledger read a job that the reducer had already seen close. We inferred that slow workers'
reports outlive the cache of 2,000 closed jobs, which lasts 2 s at these rates. [The fifth attempt](#a-larger-cache-of-closed-jobs)
tried a larger one, and found that in runs this short most such reports are retries.

The load generator was not the limit. Its cores were over 85% idle at 720, and batches were 2 ms late at p99 in every run.

## The fourth attempt

Service machines had 4 cores, TLS, three replicas and a ledger of three. All were virtual, and their traffic passed
through user-space tunnels on the same cores. One Python loop took 32 to 107 ms on them. It changed by a factor of two
on one machine from one run to the next, so no machine can be called fast or slow.

### 606 worker machines

`staggered --duration 100 --workers 606` ran on 6 nodes of three reducers, at `92b7d8c`. Each worker had a machine of one
core, and the teams had another. The machine of the ledger's leader was destroyed at about 52 s. We polled the
members four times a second: it last answered, as leader, at 52.0 s, and another member led at 52.7 s.

Over 2,000 jobs and 4.06 million reports the p50 was 161 ms, the p99 334 ms and the worst 1,015 ms. `combine` passed every
gate over the 607 parts, and 99.999% of healthy shards were counted. The 20 jobs that took over 0.25 s all ended their map
phase between 51.9 and 52.7 s. The p99 is the fastest of those, so it would be 0.24 s with one fewer.

| Map phase ended in the 10 s up to, s | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 |
|---|---|---|---|---|---|---|---|---|---|---|
| p99, ms | 178 | 193 | 215 | 204 | **859** | 208 | 211 | 217 | 212 | 228 |

- Batches were 1.5 ms late at p99, and 52 ms at worst. The latest worker's p99 was 4.6 ms.
- Round trips to the nodes took 2.8 ms at the median, 8.6 ms at p99 and 24 ms at worst, over 35,659 probes.
- The surviving nodes were 67 to 74% busy, before and after the loss. Each reducer took 37 to 47% of a core, and at most
  135 MB when sampled. The workers' machines were 6% busy at the median, and 17% at most.
- Workers' clocks differed from the teams' by -104 to 22 ms, so each was set to the teams' before the run.
- Each worker probed each node every 10 s. That also kept its tunnels open: on this network, the first packet to a
  peer after 30 s of silence can take seconds. We did not run without the probes.

A rehearsal with 2 workers and jobs of 100 shards lost its leader in the same way. It passed, with a p99 of 189 ms and a
worst of 508 ms. We did not ask for more than 606 machines, since a run on 990 would have cost too much.

### Throughput

The [method](#method) is that of the second attempt. The load came from four machines of 8 cores, none over 39% busy, in
22 parts with `--teams 5`. Batches were at most 4.2 ms late at p99, and round trips took 2 to 3 ms at the median. Every run
passed the six gates. The 3- and 6-node clusters used the first of the twelve machines.

| Build | Reducers a node | Nodes | p99 at each R, every run | Highest R | Of linear |
|---|---|---|---|---|---|
| `92b7d8c` | 3 | 3 | 140: 0.78 s; 150: 1.30 s; 160: 1.26 and 1.14 s† | 140 | |
| | | 6 | 240: 0.96 s; 270: 1.02 s | 240 | 0.86 |
| | | 12 | 300: 0.96, 0.74 and 1.01 s†; 330: 1.28 s; 400: 6.00 s† | 300 | **0.54** |
| | 2 | 3 | 160: 0.87 s | 160 or more | |
| | | 12 | 400: 0.82 s | 400 or more | |
| `ad31cb4` | 3 | 3 | 200: 1.08 s | under 200 | |
| | | 12 | 400: 1.16 s; 480: 1.54 s | under 400 | |
| | 2 | 3 | 200: 0.81 s; 220: 1.14 s | 200 | |
| | | 12 | 520: 0.87 s; 580: 1.55 s | 520 | **0.65** |

† On another set of twelve machines, up to an hour earlier.

The steps allow 0.50 to 0.59 for the first ratio, and 0.59 to 0.73 for the second. Most rates had one run, and those
that had more differ by up to 0.27 s. Each size did worse than in the third attempt, where 12 nodes took 1.09 s at 450. The code
between the two changed only how archives are checked and set aside, so we infer that the machines differed. Compare
builds only on the same machines.

- **Two reducers beat three on 4 cores**, at both sizes and in both builds. `init` picks three there. With three, the
  machines were 69 to 91% busy, and reducers stayed under 80% of a core. With two, the machines were 56 to 88% busy, and
  reducers reached 95%. We infer that fewer reducers send fewer and fuller frames. The tunnels make each packet
  dear, so a real network may favour three. We tried neither one reducer nor other machine sizes.
- **Much of the cost does not follow the rate.** Three nodes were 67 to 83% busy at R = 75, and 75 to 88% at 160. With
  three reducers, 30 to 41% of each machine's time went to the kernel, and the tunnels took about 0.4 of a core.
- **On 12 nodes, the ledger's leader has one of the fullest machines.** At `92b7d8c` its etcd took 45% of a core at R = 75, 75 to 86%
  at 300, and 100 to 107% at 400. At `ad31cb4` it took 78% at 400, and 85 to 99% at 480 to 580.
- **In the run that took 6 s**, reducers logged "waiting for a quorum of the ledger" 120 times, with no election.
  At 300 on the same machines they logged it twice.
- **Busy neighbours do not explain the miss.** We ran four 3-node clusters at once on the twelve machines, at `92b7d8c` and
  R = 140 each, with one load machine each. Their p99s were 0.57, 0.68, 0.91 and 1.20 s. So the machines that carried 300
  jobs a second as one cluster carried about 560 as four.

Two more runs at `92b7d8c` had a profiler on one reducer of each node, and were stopped before their audit. Their worst
p99 of 10 s was 0.50 s on 3 nodes and 1.51 s on 12. No one function explains the difference:

| Percent of a reducer's wall time, at the same load a node | 3 nodes, R = 75 | 12 nodes, R = 300 |
|---|---|---|
| The event loop's native code | 19.6 | 17.8 |
| Writing the log, in its thread | 16.5 | 16.2 |
| Appending | 11.5 | 10.6 |
| Sending flights | 7.5 | 9.3 |
| Writing to peers | 4.6 | 6.6 |
| Learning of jobs | 1.5 | 3.6 |
| Counting votes | 1.7 | 3.1 |
| Answering workers | 5.6 | 1.4 |

### A core a node

`benchmarks/scaling.py` ran as [before](#on-one-machine), with four 3-node clusters at once. The p99 of every run, in seconds:

| Build, machine | Nodes | p99 at each R |
|---|---|---|
| `ad31cb4`, a rented host | 12 | 460: 1.02, 0.96, 1.21; 510: 1.21, 1.20, 1.17; 560: 2.63, 2.03, 2.57 |
| | 3 | 140: 1.88, 1.66, 2.08, 1.25, then 0.62, 0.60, 0.52, 0.55, then 1.14, 0.88, 1.00, 0.84 |
| `1356483`, the development machine | 12 | 420: 1.23, 1.10 |
| | 3 | 140: 0.78, 1.16, 0.73, 1.03, then 0.92, 0.93, 1.02, 1.39 |

No rate that was tried passed on 12 nodes, and 140 passed on 3 only by its median, so the ratio is under 0.82. At 155 and 170,
three nodes failed the `final` gate, as they did when [admission refused jobs](62-jobs-that-were-not-final.md). That limit
caps the smaller cluster's rate, and so flatters the ratio.

## The third attempt

At `093f1b6`, throughput was under 0.67 of linear from 3 to 12 nodes, and only 254 worker machines could be had.

The [method](#method) is that of the second attempt, with no profiler. Every service machine had 4 cores. One
Python loop took 65 to 89 ms on the ten that were timed, though two of them had taken 131 and 147 ms a quarter
of an hour before. The load came from 12 to 24 cores.

| Nodes | p99 at each R, every run | Highest R | Of linear | `tenfold` itself: p50, p99, worst |
|---|---|---|---|---|
| 3 | 160: 0.94 and 0.61 s; 170: 0.94 s; 180: 1.18 and 0.83 s | 170 to 180 | | 0.20, 0.41, 0.58 s |
| 6 | 300: 0.99 and 0.86 s; 330: 1.06 s | 300 | 0.83 to 0.88 | 0.16, 0.33, 0.43 s |
| 12 | 450: 1.09 s | under 450 | **under 0.67** | 0.16, 0.29, 0.46 s |

All passed the six gates, with `saved` taken over every worker. Twelve machines came late, and left time for one
rate. The target needs 544 or more. At 450, etcd's leader took 87% of a core and the reducers beside it 40% each.
Its machine was still the fullest, at 89%, but the rest were at 70 to 86%, so sparing it further would gain little.

Three nodes were not tried above 180. A third run at 180 measured nothing, because our script stopped the service
before its audit ended. Runs at one rate differ by up to 0.35 s, more than neighbouring steps do, so each limit is
rough. On 3 and 6 nodes no reducer took over 422 MB, and batches were at most 3 ms late at p99.

**A machine lost.** `staggered --duration 100` ran on 6 nodes. Its 600 workers were on 254 machines of one core,
two or three on each, and the teams had a machine of their own. Round trips took 3 ms at the median. The machine
that had led the ledger a minute before the run was destroyed at 58 s, under the full load. Over 2,000 jobs the
p50 was 158 ms, the p99 233 ms and the worst 810 ms. Every gate passed, and 99.997% of healthy shards were counted.
Batches were 1.6 ms late at p99, and 23 ms at worst.

| The 10 s up to, s | 23 | 33 | 43 | 53 | 63 | 73 | 83 | 93 | 103 |
|---|---|---|---|---|---|---|---|---|---|
| p99, ms | 188 | 184 | 205 | 200 | **692** | 217 | 223 | 232 | 219 |

The surviving machines were 51 to 76% busy. Each reducer took 28 to 43% of a core, and at most 148 MB.

### On one machine

`benchmarks/scaling.py` gave each node one core of a quiet machine, with four 3-node clusters at once so that as many
cores were busy. The p99 of every run, in seconds; the first two rows are `b59f6bb`, and the others `093f1b6`:

| Nodes | p99 at each R |
|---|---|
| 3 | 90: 0.67, 0.40, 0.61; 110: 1.05, 0.55, 0.65; 130: 1.53, 0.65, 0.50; 150: 14.7, 1.10, 1.41 |
| 12 | 320: 0.48, 0.79, 0.59; 380: 0.94, 0.76, 0.73 |
| 3 | 110: 1.33, 0.55, 0.76; 120: 1.09, 0.84, 0.96; 130: 1.18, 0.90, 0.94; 140: 1.34, 0.99, 0.90 |
| 12 | 420: 1.09, 0.94, 0.99 |

That is 420 over four times 140, or 0.75. Nothing above 420 was tried. Before leases and the smaller share for the
ledger's nodes, single runs on the development machine gave about 275 and 105, or 0.65. At 150, 2 to 19 of 3,600 jobs
never became final. We infer that admission turned them away until their first reports had been refused as
`unknown_job`, since the generator keeps to its schedule. [Later runs](62-jobs-that-were-not-final.md) showed just that.

A member of the ledger is charged a fifth of a replica for each job, from the ratio of their processor times. We also
considered weighing reducers by their lag, which would follow slow machines too. We did not build it: a job's load
comes 3 to 13 s after its placement, so it would answer a peak too late.

## The second attempt

At `a4de156`:

- **Throughput missed**: 0.63 of linear. [The first attempt](#the-first-attempt) gave 0.39, by a poor method,
  and found a collapse under overload.
- **`tenfold` was met** on 3, 6 and 12 nodes.
- **600 worker machines were not measured.** They could not be had, on either attempt. With 600 workers on
  11 machines, the p99 through the loss of the ledger's leader was 0.25 s.

### Method

Throughput is the highest rate R, in jobs a second, at which this passes every gate with a p99 of 1 s or less:

```text
clippool simulate tenfold --rate R --jobs 10R --duration 30 --teams K --seed S --start-at T --part I/N --json
clippool simulate combine part-*.json
```

The measure was fixed before any run. The load is at its full rate for 20 s, and each run has a new cluster.
`max_open_jobs` was 50,000, since the default would refuse jobs above about 385 a second.

- A node had 4 cores and three reducers, with TLS, three replicas and a ledger of three. Round trips took
  1.5 to 2.5 ms.
- All were virtual machines whose traffic passes through user-space tunnels, which use the same cores. One
  Python loop took 65 to 173 ms on them, and speeds vary between runs. Two of the 3 nodes were on fast
  machines, three of the 6, and six of the 12, which favours the smallest cluster.
- Only nine 4-core machines could be had. The other three of the 12 had 8 cores, with the node pinned to 4.
  Their tunnels could use the rest, which favours the largest cluster.
- The load came from 16 or 24 cores on five or three machines. None was over 58% busy when sampled, and
  batches were at most 4 ms late at p99.

### Figures

Each is one run. All passed the six gates, with `saved` taken over every worker.

| Nodes | p99 at each R | Highest R | Of linear | `tenfold` itself: p50, p99, worst |
|---|---|---|---|---|
| 3 | 50: 0.37 s; 75: 0.36 s; 100: 0.97 s†; 120: 0.62 s; 140: 1.02 and 1.25 s | 120 | | 0.24, 0.67, 0.84 s |
| 6 | 100: 0.38 s; 200: 0.75 s | 200 or more | 0.83 or more | 0.17, 0.34, 0.60 s |
| 12 | 300: 0.93 s†; 400: 1.25 s | 300 | **0.63** | 0.16, 0.33, 0.50 s |

† With a profiler attached to every reducer.

The steps are coarse: limits of 120 to 140 and of 300 to 400 allow any ratio from 0.54 to 0.83. Six nodes were
not tried above 200. Two more 6-node runs hit our time limit before their audit ended, and do not count. Their
worst p99 of 10 s was 0.46 s at 150, and 1.19 s at 200†. No reducer took over 345 MB. Three nodes pass `tenfold`
but not a steady 200 a second, because its 2,000 jobs are at their peak only for a moment.

**A machine lost.** `staggered --duration 100` ran on 6 nodes, from 600 workers on 11 machines. The machine of the
ledger's leader was destroyed at 50.1 s. Over 2,000 jobs the p50 was 155 ms, the p99 254 ms and the worst 628 ms.
Every gate passed, and 99.999% of healthy shards were counted. Batches were 1.7 ms late at p99, and 18 ms at worst.

| Map phase ended at, s | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 | 60 to 70 | 70 to 80 | 80 to 90 |
|---|---|---|---|---|---|---|---|
| p99, ms | 220 | 210 | 264 | **559** | 208 | 226 | 278 |

The surviving machines were 52 to 76% busy, and no reducer took over 140 MB.

The generator is ready for a machine a worker. One part in 1,001 plans 3,000 jobs in 0.7 s and 68 MB. Parts could
each have checked their own saved reports, but that is 2 million reads of results. So each prints what it was
refused, part 0 prints what the results lack, and `combine` compares them afterwards.

### Why it is not linear

| At the same load a node, percent of a core | 3 nodes, R = 100† | 12 nodes, R = 400 |
|---|---|---|
| etcd's leader | 44 | 90 |
| Each follower | 25 | 43 to 46 |
| Each reducer beside the leader | 58 to 60 | 47 to 49 |
| Each other reducer | 62 to 66 | 57 to 97 |
| Tunnels | 38 to 39 | 38 to 52 |

- **The ledger does not grow.** Its leader's machine was the fullest, at 92%, though one of the fastest. It
  still had a full share of jobs and clients. `e8ea958` spares the ledger's nodes, and came after these runs.
- **The slowest machine fills next.** Reducers on one machine were within 5 points of each other, but those on
  one slow machine reached 97%.
- **More peers mean more writes to sockets.** Comparing profiles at R = 100 and 300, for each report: writing to
  peers took 2.5 times as long, the event loop's native code and counting votes 1.9 times, and appending 1.2 times.
  Answering workers took much less, since each node has a quarter of them. That helps the large cluster.
- **Every reducer hears of every job.** On one machine, that news cost 0.2% of a core on 3 nodes and 0.9% on 12.

## The first attempt

### Method

The plan was twelve service machines of 4 cores and plenty of 8-core load machines. Two requests for them
failed, and the hardware that could be had was smaller:

- 12 service machines of 2 cores, with two reducers each, and 2 load machines of 4 cores. All were virtual
  machines whose traffic passes through user-space tunnels, which use the same cores.
- TLS, three replicas, and a round trip of about 3 ms, the least on offer.
- Unequal processors: one Python loop took 94 to 232 ms. Under load, up to 19% of a machine's time was stolen.

The 3- and 6-node clusters used the first of the twelve machines. The ledger had three members each time. The
build was `eb5abe9` with the three trial changes [below](#the-collapse), so it is no commit of ours, and it
predates `52e31c7`. Each load machine ran, for example:

```text
clippool simulate burst --jobs 500 --workers 1000 --processes 4 --seed S --start-at T --part I/2 --json
```

Jobs are submitted and workers connected before the clock starts. Throughput is the number of shards over the
time until the last result.

### Figures

Every run passed all six gates, unless it says otherwise.

| Load | Nodes | Last result, each run | Shards a second, median | Of linear |
|---|---|---|---|---|
| `burst --jobs 500` | 3 | 1.37, 1.50, 2.11 s | 670,000 | |
| | 6 | 1.69, 1.64, 1.87 s | 590,000 | 0.44 |
| | 12 | 1.00, 0.79, 0.96 s | 1,040,000 | **0.39** |
| `burst --jobs 2000` | 3 | invalid: about 700 results in 60 s | | |
| | 12 | 8.9, 8.3, 8.4 s | 480,000 | |

Two more 3-node runs of 2,000 jobs were due while the first was still going, and measured nothing. The load of
500 jobs was chosen after that, as one that all sizes could bear. Its generator ran late by 0.04 to 0.12 s at
p99. With 2,000 jobs it ran late by 0.16 to 0.29 s and its machines were nearly full, so that row is not the
service's alone.

| Load, 12 nodes, one run each | p50 | p99 | Worst | Healthy shards counted | Generator late, p99 |
|---|---|---|---|---|---|
| `tenfold` | 1.39 s | **3.59 s** | 5.66 s | 99.903% | 8 ms |
| `staggered --duration 100`, a ledger member's machine destroyed at 50 s | 0.25 s | 1.08 s | 1.41 s | 99.986% | 1.7 s |

In the second, the p99 of each 10 s was 0.40 to 0.75 s, but for 1.29 and 1.22 s in the two after the loss. Its
600 workers shared two full machines, and their lateness is part of the latency. There was no time for
`tenfold` on 3 or 6 nodes.

On one busy 32-core machine, `burst --jobs 2000 --workers 1000 --nodes N --reducers 1` at `eb5abe9` gave:

| Nodes | Last result | Service CPU |
|---|---|---|
| 3 | not within 70 s, three times | |
| 6 | 2.23, 2.50, 2.72 s | 15, 18, 18 s |
| 12 | 1.67, 1.56, 1.76 s | 21, 21, 21 s |

That is 0.75 of linear from 6 to 12.

### Why it was not linear

No profile was taken on the separate machines, so this comes from CPU counters and from reading the code.

- **Some work is done by every reducer.** Each hears of every job. In a burst each also receives reports of
  every job, and a flight costs per job and per replica. More reducers mean thinner flights, not fewer: on one
  machine, the same burst cost 19% more CPU on 12 nodes than on 6.
- **The ledger does not grow.** On 12 nodes, one etcd member took as much CPU as a reducer beside it (1.4 to
  1.7 s of 5), on one of the slowest machines.
- **The slowest machine sets the time.** Placement counts shards, not speed.
- **500 jobs are too few for 12 nodes.** The first result took 0.4 s of the 0.96 s.
- `tenfold` ran out of cores: the service machines that we looked at were 89 to 100% busy, stolen time included.

Why 6 nodes were no faster than 3 is not known.

## The collapse

Four million reports at once on three small nodes take either a few seconds or more than a minute. No audit of
a slow run found a wrong result, but the worst runs never got as far as their audit. Counters in the saver
showed a loop that feeds itself. A busy reducer goes silent, so clients send whole batches again elsewhere:
up to 3.4 times the reports arrived. Overdue flights were then retried job by job, 2,000 tasks a flight.

Three changes were tried with three reducers on one machine, with the audit off. The runs are few and noisy.

| Build | Last result |
|---|---|
| `059949f` | 29.6 s, 5.5 s |
| `eb5abe9` | not within 70 s, three times |
| and at most 32 poolings in a turn of the event loop | 6.4 s, 9.4 s, not within 25 s |
| and one test of a closed job's run, in place of a search of each batch | 3.9 s, 5.4 s, 13.7 s, not within 25 s |
| and a flight waits 1 ms for each job before it retries them | 3.5, 5.4, 5.7, 6.4 s |
| `dbd3aa2`, which resends a flight's jobs together | 6.7 s, 22.0 s, not within 35 s (audit on) |
| and at most 32 poolings in a turn | 7.1 s, 9.1 s |

With 48 reducers on 20 shared cores, the burst took 5 to 30 s, and no change clearly helped.

A reducer also died once at start-up, and was restarted. A TLS connection had closed under uvloop, which raised
`RuntimeError`, and the reducer took that for a bug of its own.

`4869b81` stops treating that error as fatal. The race has not been staged in a test.

[Step 11 of the speed work](04-speed.md#the-steps) later found the cause, in the search for refusals after all.

## Wrong guesses

- That the three changes had cured the collapse, after four good runs on one machine. It came straight back on
  slower machines.
- That the search of each batch was the main cost. Fixing it did not end the collapse.
- That the largest burst would be the fairest test. It measured the collapse, and used up the time for `tenfold`.
- That each machine could round its own clock to find the start time. Two disagreed with the third, and so on
  the seed. No job of that rehearsal that we saw end was final.
- That heartbeats among all reducers would matter. They took 0.1% of a core with 12 reducers.
- That waiting for results would be the long part of a step. The audit takes 4 to 7 ms a job on 8 cores.
- That 12 nodes would pass at 400, since 450 had failed narrowly. On other machines, 400 took 6 s.
- That the twelve machines slowed each other down. As four clusters they carried nearly twice the load.
- That the jobs of 100,000 shards set the p99 on 12 nodes. They were at most 1% of the slowest jobs.
- That fewer transactions would lower the p99 once the leader's node was spared. They did at 860, but not at 960.
- That slow workers caused the reads of closed jobs. In a run of 30 s, most of their reports are not yet due.
- That a larger cache was a gain, after five pairs of short runs. A run of 200 s showed its pauses.
- That the audits could wait until the limit was found. By then the machines had slowed, and 600 never passed again.
- That two reducers beat three at every size. On 3 nodes, they tied in the fifth attempt.
