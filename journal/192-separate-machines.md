# On separate machines: 0.3.0, a new node, JSON, and 987 worker machines

> **Corrected later:** [the load's teams starved themselves](300-a-load-that-starved-itself.md). The runs against 0.3.0 had more
> than 2,000 jobs for a team at any rate above 66 a second, so both releases' capacities may be too low.

The machines are like those of [the scaling runs](190-scaling-partitions.md#method): 4 cores, of which tunnels take one, with
TLS and three reducers. Twenty-four served as eight clusters of three at a time.

## Against 0.3.0

The target is three times its capacity. **It is about 1.2 times here**: 130 to 140 jobs a second, against 150 to 180. The
load is `tenfold` with its 1,000 workers, from one 8-core machine, for 30 s. Each entry is one cluster's p99 in seconds.

| Build | p99 at each rate |
|---|---|
| 0.3.0 | 50: 0.36, 0.25; 60: 0.32, 0.77; 70: 0.39, 0.60; 80: 0.60, 0.61; 90: 0.85; 100: 1.00, 0.70, 0.38; 110: 0.81, 0.51; 120: 0.82, 0.96; 130: 0.81, 1.09, 0.95; 140: 0.92 |
| 0.3.0, 250 workers | 40: 0.25, 0.30; 50: 0.27, 0.35; 60: 0.39, 0.31; 70: 0.52, 0.68 |
| `87f9775` | 220: 18% not final. Seven more runs at 160 to 220 gave no summary in time, and three of the four whose progress we read refused many jobs |
| `bd71a0e` | 160: 1.14, 1.11, and one that refused 12%; 180: 1.00 |

0.3.0 was not tried above 140, and neither build for 180 s. The two builds' last runs were at the same time on different machines.

We did not profile these runs. With 250 workers the new core held about as much, 160, so the 20,000 messages a second are not the
whole cause. Tunnels and the kernel take over a third of each machine for either build. The new SDK also cost the load
128 to 152 s of CPU, against 63 to 73 for the plain sender that is used with 0.3.0, and its machines were up to 82% busy.

## Adding a node

A fourth node joined three under load, on four clusters at once. It had its share 13 to 23 s after its start. The target is
no pause past 1 s. **Receipts meet it if no job is large, and results miss it.**

| Load | Build | Longest receipt, s | Longest job, s |
|---|---|---|---|
| `tenfold`, 70 a second | `30e1ed3` | 1.05, 2.75, 2.29, 3.8 | 1.26, 2.62, and two with jobs not final |
| | with small steps | 2.0, 3.16, 2.88, no summary | 2.42, 3.25, and two with jobs not final |
| `tenfold`, 50 | with small steps | 1.58, 2.51, 5.25, 2.4 | one not final, 2.98, 4.73, 2.3 |
| `tenfold`, 50 and 70, no new node | | 0.44 to 1.91, in eight runs | 0.51 to 1.87 |
| No large jobs, 90 | with small steps | 0.42, 0.55, 0.52, 0.55 | 2.31, 1.69, 4.07, 3.98 |
| | without | 0.69, 0.33, 0.35, 0.50 | 0.95, 0.68, 0.91, 0.90 |
| | `87f9775` | 0.30, 0.58, 0.79, 0.63 | 0.66, 2.71, 1.04, 1.47 |

**Small steps lost.** We guessed that the pause came from copying hundreds of open jobs at once, and moved about 24 at a time.
But each change of the map is itself a chance to stall, and there were now dozens. The pauses under `tenfold` came when a job
of 100,000 shards closed. The seal has since become much cheaper, and these runs were not repeated.

Reading the code showed two waits of up to 2 s, which `87f9775` removes. A submit waited for a replica that had left, and a
replica ignored the watch of a peer that it still took for a replica. The runs show no gain from that. Submits still took up to
1.1 s, and the cause of the job of 2.71 s is not known.

## JSON, with 200 jobs ending at once

It had taken 1.4 to 2.1 s on separate machines, and 0.3 s on loopback. **The cause is the machines, not TLS or the network**:
the same run on loopback inside one such machine, of 8 cores and with no TLS, takes as long. Each entry is the p99 of 600 jobs.

| How | p99, s |
|---|---|
| JSON, early in this work | 0.92, 1.23, 1.29, 1.33, 1.94, 1.23, 1.06, 0.88 |
| JSON, with native placing | 0.96, 1.10, 1.04, 1.05, 0.94, 1.09, 1.10, 0.88 |
| The stream, the same build and machines | 0.70, 1.03, 1.08, 0.81, 0.95, 0.86, 1.04, 0.84 |
| JSON, packed in one pass | 1.48, 0.94, 0.94, 1.11 |
| The same on loopback, the load sharing its cores | 0.98, 0.77, 0.84, 0.86 |

So JSON costs about 0.1 s more than the stream, and the load's own encoding runs 0.15 to 0.3 s late. Our part was a loop
that packed each report: 1.9 µs, and now 0.75, of which decoding is 0.36. That gain is lost in the noise of these runs.

## 987 worker machines

`tenfold` ran for 12 s, at 200 jobs a second, on 12 nodes at `37ead71`. Its 1,000 workers were on 987 machines of one core, and
one beside the teams. **It is a smoke test, not a measurement.** Starting the machines used up nearly all the time that we had them for.

| Results up to, s | 15 | 18 | 21 | 24 | 27 |
|---|---|---|---|---|---|
| Jobs, all final | 423 | 589 | 631 | 605 | 80 |
| p99, s | 3.06 | 0.72 | 0.52 | 0.29 | 0.26 |
| Worst, s | 5.29 | 2.61 | 0.72 | 0.36 | 0.26 |

- The teams began 6.1 s late, and some workers may have too. That is part of the first columns.
- A ledger member's machine was destroyed at some time from 12 to 29 s. We do not know that it was at the peak.
- The machines were gone before the summary. So no gate was checked, and the last 72 of the 2,400 jobs were not seen.
