# Continuous backups

**Problem.** The loss of every disk lost every open job, and all that closed after the last backup file. An operator's trial of 0.9 restored about
670 results a second. The goals were to lose at most 60 s, to cost the main job under 5%, and to restore a million results in 5 minutes.

## Choices

Only the chosen designs were built. The others were ruled out by argument.

| Question | Chosen | Passed over |
|---|---|---|
| Who writes | One shipper, which reads a quorum of each partition | Each replica ships its log. That stores all three times, and the log must wait for a slow store |
| Which node | Supervisors ask each other, and the one with the fewest failures goes | A lease in the ledger. The backup would stop in the outage in which it matters most |
| Two writers at once | Objects never change, and merge in any order | A manifest. It needs conditional writes, and one writer could delete what the other refers to |
| Two clusters in one store | The series' name lives in the ledger, and in no backup | The id in `cluster.json`. A cluster with wiped disks has the same one |
| Closed jobs | Each part is a backup file, made in memory by the same code | A new format, which would need the proofs about late reports again |
| Finding what is new | Cursors into the segments' tables, and a hash of each record | Comparing indexes. They lack the time of closing, so a reused id would look saved |
| Open jobs | A bitmap and a hash for each 8,192 cells. A slice goes whole only if a sent row changed | A bitmap alone, which misses a lower attempt, a conflict, and a longer list of losses |
| An open job's id | `cancelled`, with `interrupted` in its result | A new status or cause, which an SDK of 0.9 cannot decode |
| Restoring | Each job through its register, with six pages in flight | Straight into the archives. A submit could then make another job under the same id on two replicas |

An interrupted job gets another nonce. With its own, a restore into the cluster that still runs it would close it.

Nothing bounds which rollouts started after the last round, so all that are missing become unknown draws. That covers whatever the scheduler's
checkpoints list. The first version shipped them and then never read them, so they were taken out. The price is a wide interval for a job that had done little.

**Erasing a job later.** `marks/` lists the keys in each part, and `parts.compact` rewrites any parts. A piece of an open job carries its key. So erasing needs only a filter in both.

## Figures

From `benchmarks/continuous_backup.py`, with three reducers, the load and the shipper on four cores. The machine's load average was about 50. CPU is that of all the nodes' processes.

| Load, of 2,000 shards a job | CPU a job, without and with | Last report to result | Highest age |
|---|---|---|---|
| 100 a second, open for 5 s | 19.4 and 17.2 ms | 40.4 and 41.2 ms | 17 s |
| The same again | 18.6 and 19.7 ms | 40.8 and 41.0 ms | 17 s |
| 40 a second for 10 s, open for 30 s | 68 and 79 ms | 38.6 and 13.8 ms | 22 s |
| 20 a second, with the writing node frozen | | 12.9 ms | 20 s |

Short jobs show no cost above the noise. The one pair with longer jobs shows 17% more CPU, or a tenth of a core. Its latencies differ threefold the other way, so it is
noisy too, but 5% is not shown for such jobs. A full store gave its error in `clippool cluster`, a job closed meanwhile, and the backup caught up once there was room.

The old restore sent one page at a time, and counted the shards of jobs that had no reports, so a page held only 100 results. Pages of 1,000, three in flight, and 250
jobs decided at once were measured only together: 100,000 results took 35 s. Six pages in flight also took 35 s, since each reducer needs 0.28 ms of CPU a job.
A million had then not finished after about 340 s. The profile is flat. Two small items of about 6% each were removed: tallying restored jobs as newly closed, which would also have set off
alerts, and sizing empty reports.

A second run of a million had restored about 800,000 after about 320 s, when it was stopped. **So the goal of 5 minutes is missed** on three reducers, each of which holds every job.
In both runs the store and one node's disk were in memory. Their first backups took 95 and 106 s. The next step would be to decide a whole page in one message.
