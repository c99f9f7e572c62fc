# Figures that the manual summarizes

The manual keeps the few figures that a user decides by. These are the whole tables, as they stood in it, each with its command.
Those of the scheduler and the closing rule were measured for release 0.4.0, and were not run again for 0.5.0.

## The scheduler

A *wave* is 200 jobs of 2,000 shards of 20 pass/fail rollouts, on 600 workers with no history. A failure takes three times as long as a pass.
*Stretch* is a job's time from submit to final, over that in a fault-free run with no redundancy.

### Finding broken workers

`python -m benchmarks.scheduling TABLE` runs the real scheduler with scripted workers, in virtual time. Rollouts ignore their seeds, and 60 workers
are broken. *Alike* shards share a pass rate of 0.3 to 0.7, and *sd* is the deviation of a job's shard means. Bias is in standard errors. Every job had full
coverage, and no honest worker was convicted. The first five rows are three waves each. The rest are one, so their share covered is uncertain by 2 points.

| Table | Shards | Fault | Shards until conviction: median, 95% | Bias | Interval covers | Extra rollouts |
|---|---|---|---|---|---|---|
| `broken` | alike | zeros | 13, 15 | -0.05 | 94.7% | 0.3% |
| | | +2 sd | 24, 30 | 0.00 | 95.2% | 0.6% |
| | | +1 sd | 58, 95 | +0.02 | 95.7% | 1.4% |
| | | 0.7 times the rate | 33, 47 | -0.08 | 95.8% | 1.0% |
| | | +0.5 sd | 185, 301 | -0.06 | 94.7% | 3.4% |
| `midwave`: they break after about 300 sound shards | alike | zeros | 11, 20 | -0.10 | 90.5% | 0.6% |
| | | +2 sd | 23, 37 | -0.04 | 96.0% | 0.9% |
| | | +1 sd | 68, 90 | +0.15 | 95.5% | 1.5% |
| | | 0.7 times the rate | 47, 64 | -0.09 | 94.5% | 1.2% |
| | | +0.5 sd | 192, 268 | +0.06 | 90.0% | 2.9% |
| `harder` | one task each | zeros | 17, 20 | 0.00 | 100% | 0.5% |
| | one task each | 0.7 times the rate | 237, 351 | -0.07 | 100% | 3.9% |
| | alike at 0.1 | zeros | 18, 22 | +0.12 | 94.0% | 0.5% |
| | uneven groups | 0.7 times the rate | 17, 23 | +0.02 | 93.0% | 0.4% |
| | alike | zeros on a tenth of its shards | 222, 361 | -0.13 | 93.0% | 3.2% |
| | alike | +0.25 sd | 643; many not in one wave | +0.57 | 89.0% | 3.4% |

- **False convictions** (`false`, the test alone on mixed scores): 1 in 9,000 worker-days of 16,000 shards. In theory it is at most 1 in 3,000, and a worker
  that runs more shards a day takes that risk more often.
- **Honest waves** (`honest`): none convicted and no shard redone in six, with slow workers, hedging, skewed scores, rare passes and uneven groups.
- **Order** (`order`): the mean time to a result is 0.53 of equal sharing's, with slots 99.8% busy. With 1% of workers 20x slow, stretch is 1.01, and 1.02 for a lone job.
  While a fault as faint as 0.5 sd keeps jobs held, they finish on average at 0.61 of the wave.
- **Random fleets** (`fleets`): in 5,000 with slow, instant, hung and failing workers, deaths, pauses and moves of the scheduler, one job lost a shard that failed three times.
  In one fleet, instant workers passed their shares unnamed, after deaths had made them the majority.

### On a running cluster

These are from three nodes on loopback, with the real worker, many to a process, whose rollouts are timed sleeps. The machine's 32 cores
were overloaded by other work, at a load of 30 to 100, so an idle one should do better.

| `python -m benchmarks.scheduling_cluster` | Result |
|---|---|
| `wave`: 60 workers at 0.7 times the rate, shards of 0.5 s | All 60 convicted, after a median of 34 shards, and no other. Full coverage, bias -0.14, 98.5% covered, 0.9% extra rollouts. Mean time 0.54 of the wave, with slots 81% busy |
| `cost 10`: 1,000 workers of 16 slots, shards of 10 s | 1,560 shards a second, slots 98% busy; 0.87 ms of all reducers' time for each shard |
| `cost 5` | 2,990 a second, 93% busy; 0.55 ms |
| `cost 2`, which is more than one scheduler can deal | 4,470 a second, 56% busy; 0.34 ms. About 2% of the shards ran twice |
| `idle`: 5,000 jobs that wait for a worker | 8.5% of a core for each reducer, against 5.6% with no job |
| `failover`: the scheduler's node is killed or paused | Dealing resumed after 1.89 to 1.96 s in five runs, and no shard ran twice |

Much of the cost does not depend on the shards: each busy worker speaks once a second.

### Policies

`python experiments/compare_policies.py 2 2` runs one job with shards of 2 s, on such a cluster; `clippool simulate stragglers` runs one cell. Each cell is the median
stretch and the extra rollouts over two runs, so differences under 0.1 are noise. Coverage was 100% in every run. A slow link holds each message to
the cluster for 10 s, but not those between workers. Links, crashes and racks fail at a random moment.

| Fault | Workers | `none` | `hedge` | `replicate:2` | `parity:4+2` |
|---|---|---|---|---|---|
| none | 0% | 1.01, 0.0% | 1.01, 0.0% | 1.78, 99.2% | 1.02, 0.0% |
| 20x slow | 1% | 5.68, 0.0% | 1.03, 0.0% | 1.76, 97.3% | 1.11, 0.1% |
| 20x slow | 5% | 6.05, 0.0% | 1.04, 0.2% | 4.51, 92.1% | 1.24, 1.5% |
| 20x slow | 20% | 6.26, 0.0% | 1.22, 1.0% | 5.35, 74.9% | 1.27, 1.0% |
| slow link | 1% | 1.44, 0.3% | 1.02, 0.3% | 1.76, 99.0% | 1.04, 0.0% |
| slow link | 5% | 1.54, 1.4% | 1.06, 1.5% | 1.81, 98.9% | 1.02, 0.3% |
| slow link | 20% | 1.65, 6.0% | 1.12, 6.0% | 2.53, 99.7% | 1.12, 1.8% |
| crash | 1% | 1.45, 0.2% | 1.01, 0.1% | 1.75, 98.7% | 1.03, 0.2% |
| crash | 5% | 1.59, 0.9% | 1.05, 0.8% | 1.79, 98.3% | 1.13, 0.9% |
| crash | 20% | 1.63, 3.3% | 1.09, 3.0% | 2.02, 96.5% | 1.13, 3.4% |
| lost rack | 1% | 1.30, 0.2% | 1.05, 0.2% | 1.78, 98.9% | 1.02, 0.2% |
| lost rack | 5% | 1.32, 1.0% | 1.05, 1.0% | 1.81, 98.2% | 1.11, 1.0% |
| lost rack | 20% | 1.32, 4.0% | 1.11, 3.8% | 2.03, 96.9% | 1.17, 3.0% |

With no fault, a shard's messages come to 1.7 KB under `none`, 2.8 KB under `hedge`, 5.0 KB under `replicate:2`
and 7.2 KB under `parity:4+2`. Losing a fifth of the workers for a whole job costs up to 1.25 under any policy.

### Bias

With shared seeds every attempt gives the same record, so redundancy adds no bias. With `clippool simulate stragglers --ignore-seeds`, the
estimate moved by 0.04 standard errors under `hedge` (three runs, within their noise), and by 23 under
`replicate:2` (two runs). Do not replicate a shard function that ignores its seeds.

## How the end is inferred

Each new shard extends an idle time-out, and the map phase has ended when that expires. Duplicates do not extend it.
The time-out never reaches further ahead than the job's *patience*, which is the longest of:

- 1.8 s;
- 0.7 times the time that about the latest 2% of shards took (6 shards at least), so it grows as a map tails off;
- 1.2 times the job's longest pause, such as the one between two waves of shards. A pause is forgotten once half
  of the job has arrived with none like it.

| Case | What the rule does |
|---|---|
| A few slow workers keep reporting | It takes 0.25% of the job's shards to extend the time-out by the patience less 1.3 s, so a trickle cannot keep a large job open. |
| A straggler arrives after a long silence | That silence becomes a pause only if 3% of the shards (3 at least) follow it. |
| More than 3% of the shards are missing | It also waits 1.5 times the longest such silence or the wait for the first report, and 8 mean gaps between shards. This covers a thin last wave, a slow loop and reporting by hand. |
| A missing shard has a recorded failure | It waits 10 s longer, for a second pass. |
| The fleet falls silent at full speed, with more than 3% of the shards missing | It waits 10 s longer, in case that is a pause. A job gets one such extension in all. |
| A reducer stalls, dies or is cut off | That silence is not learned. The job stays open for at least 1.2 s afterwards, so that reports can be resent. |
| A replica restarts | It has lost the arrival times, so it starts from a patience of 0.14 times the job's age. |

## What the closing rule costs

These are inferred ends on synthetic arrival times, with no cluster: `python experiments/closing_rules.py --seed 7 --jobs 300`.
Unless the row says otherwise, a job has 2,000 shards on 600 workers, 1% of them 20x slow. The wait runs from
the last healthy worker's last shard. The error is the RMS error over that with every shard.

| Map | p99 wait | Healthy workers' shards counted | Error |
|---|---|---|---|
| `staggered` | 1.97 s | 100.00% | 1.00x |
| `skewed` | 1.80 s | 100.00% | 1.00x |
| 10 s, 100,000 shards | 1.82 s | 100.00% | 1.02x |
| 10 s, in waves of equal shards | 2.61 s | 100.00% | 1.00x |
| 10 s, 5% of workers slow or dead, minimum 0.9 | 1.81 s | 100.00% | 1.02x |
| The same, slow, in waves of equal shards | 13.6 s | 100.00% | 1.02x |
| 2 s, with a 3 s pause of the fleet, minimum 0.5 | 6.4 s | 100.00% | 1.00x |
| 1 h | 310 s | 99.96% | 1.00x |
| 1 h, failures 3x slower, 600 shards, minimum 0.5 | 190 s | 99.72% | 1.05x |
| 1 h, in equal waves, minimum 0.85 | 1,066 s | 100.00% | 1.00x |
| 1 h, heavy-tailed shard times | 1,130 s | 99.84% | 1.00x |
| The same, 200 shards | 1,507 s | 99.19% | 1.00x |

A last wave that ends all at once with over 3% missing looks like a pause, and costs the extension.
A long map that nobody closes costs minutes, because its healthy shards arrive minutes apart. A small job with
heavy-tailed shard times can lose its last one or two healthy shards. They are listed in `missing`, and their
reports are refused as `closed`.

## Storage

On an AMD EPYC. A job has 2,000 shards from 600 workers. The scripts are in `benchmarks/`.

In `tenfold`, 71 bytes reach each disk for a report, and more just after a start. In `one_log.py`, a commit of 300 reports is durable
after 0.4 ms, where a bare synced write takes 0.13 ms.

| `one_archive.py FOLDER`, on a busy machine | |
|---|---|
| Storing a job | 0.33 to 0.46 ms of CPU |
| On disk | 1.8 kB for its result; 35 kB for its reports if pass or fail, 60 kB if smooth |
| Memory | 16 bytes for each result, 16 more while it has reports, and 32 if some came late |

`stored_jobs.py calls` times three nodes of one reducer, each of which holds every job. These are medians, on 8 cores with the data in memory:

| Stored jobs | 2,000 | 10,000,000 |
|---|---|---|
| Submit, report and read a 20-shard job | 7.7 ms | 7.8 ms |
| List 50 jobs | 4.3 ms | 5.1 ms |
| A search that must go through every job, as for a rare label | 2.4 ms | 0.34 s |
| Read an old result | 0.4 ms | 0.5 ms |
| Restart one node, or all, until healthy | 2.2 to 2.4 s | 3.9 to 4.0 s |
| A reducer's peak memory | 134 MB | 322 MB |

With `empty-disk`, a node with a million results to copy was healthy after 27 s. Counted reports add to that.

With `backup`, a client runs one 20-shard job after another meanwhile. These are of release 0.4.0, on a busy machine:

| Jobs | File | Backup | A job's p99 before, and during | Restore | A job's p99 before, and during |
|---|---|---|---|---|---|
| 300,000 of 20 shards | 993 MB | 66 s | 23, 39 ms | 360 s | 19, 171 ms |
| 10,000 of 2,000 shards | 371 MB | 15 s | 49, 53 ms | 52 s | 45, 155 ms |

## The ledger, at an election time-out of 300 ms

When the ledger's leader is killed or paused, changes to the map stall for a median of 0.51 and 0.65 s, and 0.89 s at worst.
Jobs do not stall. A member that rejoins costs 0.08 s at worst. These are from `python experiments/ledger_failover.py stall 300`,
with 10 of each fault, on three loopback nodes with etcd 3.4.16 and a busy 32-core AMD EPYC.
