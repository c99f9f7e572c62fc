# A load that can find the capacity

> **Corrected later:** [the load's teams starved themselves](300-a-load-that-starved-itself.md). The holds of 290 and 366 a
> second, 0.3.0's 142, and the unanswered submits of the surges are figures of the load as much as of the service. The rise in
> p99 after 100 s was real: late reports.

## The problem

The old load sent reports for refused jobs, so under overload it measured a flood of `unknown_job` that no real team would send. It did not time
receipts, where 0.3.0 had hidden work. And 600 jobs of 2,000 shards a second is 1.3 million reports a second, which had never been offered.

## Only accepted jobs

| Option | Verdict |
|---|---|
| Start each job's map when its submit returns | The schedule would slow down with the service, and reports could not be made ahead |
| Send a message to the workers' processes for each job | Up to 3,000 a second, to each of eight processes |
| One byte for each job in shared memory (chosen) | A refused job's reports are never made, so a 5x surge costs little more than capacity. It works on one machine only |

A team has 1.9 s to get its job accepted. Workers look once when they make a second's reports, and again just before they send them.

## Cost

Measured on a busy machine, in processor time:

| Step | Cost |
|---|---|
| Making, sorting and packing a report | 1.07 µs |
| A batch through the SDK, with its receipt | about 80 µs, from a run at 40 jobs a second |
| Planning a job for its team | 1.25 ms |
| 600 jobs a second for 45 s, against a stub that saves nothing | 60 million reports; 122 s in the workers' processes, 246 s in all: 5.5 cores |

That last run kept the rate, but p99 of its batches were 4 s late. It had four processes for the workers, on eight cores that it shared, each
needing two thirds of a core under one interpreter lock. There is now a process for each 75 jobs a second. **I have not run that on quiet cores.** A
hold whose load ran over 0.5 s late does not count, and says so.

## Beside 0.3.0

Today's SDK cannot report to 0.3.0. A sender of twenty lines speaks the older stream, one batch at a time, as that SDK did. It costs the load less than the SDK does, and it
does not fail over on silence, so time 0.3.0's faults with 0.3.0's own simulator. Its results cannot be pooled again here; they are checked against the reports sent.

## The runs behind the published figures

All ran on 32-core AMD EPYC virtual machines, each run on a fresh seed. 0.3.0 is `2ec590d`.

### Capacity

`tenfold --rate R --jobs 10R --duration 180 --audit-share 0.005 --processes 10 --teams 8 --cluster-cpus 0-11`, with the load on
cores 12-31, and `--older` for 0.3.0. The last run was on another machine. "Stolen" is the time that the cores waited for the host.

| Release | R | Final | p99 | Receipts, p99 | CPU s a million | Reducer | Stolen | |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 170 | 21,167 of 30,600 | infinite | 20.9 s | 27.8 | 932 MB | 2,331 s | failed; says little |
| `0951abc` | 520 | 30,708 of 93,600 | infinite | 19.1 s | 24.0 | 616 MB | 2,091 s | failed, and the load ran 1 s late |
| 0.3.0 | 142 | all 25,560 | 0.52 s | 0.29 s | 27.7 | 333 MB | 513 s | held |
| `0951abc` | 436 | 60,530 of 78,480 | infinite | 7.2 s | 13.9 | 553 MB | 347 s | failed after 45 s |
| `0951abc` | 366 | 61,249 of 65,880 | infinite | 0.60 s | 13.9 | 432 MB | 9 s | failed after 80 s |
| `6be63d0` | 290 | all 52,200 | 0.50 s | 0.42 s | 15.6 | 394 MB | 15 s | held |

The wrong guess was to start at 520, because 480 had passed a hold of 22 s. It cost three holds of four, so neither limit is
narrow. The p99 of each 11 s shows why short holds flatter:

- At 366: 0.29, 0.26, 0.33, 0.36, 0.46, 0.62, 0.92 s, and then 4,631 submits had no answer in 1.9 s. None was refused, so
  admission did not see this overload.
- At 290: 0.43, 0.29, 0.28, 0.25, 0.27, 0.41, 0.30, 0.30, 0.34, 0.35, 0.39, 0.47, 0.51, 0.52, 0.63, 0.76, 0.51 s. It passes, but is still rising.

The cause is not known. At 300 a second on a shared machine, profiles taken at 15 s and 80 s differed only in the intake of late
reports. The disk's sustained write rate is a guess that was not tested.

### Surges

`surge --capacity 290 --calm-s 15 --teams 12` at `6be63d0`, placed as above, with under 6 s stolen.

- At 2x, 580 a second were offered, 415 not refused and 392 finished. Those not refused had p50 9.7 s, p90 20.5 s and an infinite
  p99, as 2,812 submits had no answer in time. 20,428 were refused. Receipts had a p99 of 19 s, the largest reducer took 813 MB,
  and jobs were slow until the run ended, 15 s after the surge. Only the `final` gate failed. Admission lets in more than can finish in time.
- At 5x, the benchmark's time limit ended the run before its summary. From 100 to 150 s, 2,646 to 3,506 jobs finished in each 10 s.
  The last two lines had p50 11.3 and 13.0 s, and the largest reducer 925 MB.

### Latency and processor time

`6be63d0`, in three lanes at once on 12, 12 and 8 (†) cores, with 4 s stolen in all. Each release ran its own simulator. Times are in ms.

| Run | Jobs | p50 | p99 | Receipts, p99 | CPU s a million | Reducer, MB |
|---|---|---|---|---|---|---|
| `burst` | 600 each | 193, 193, 204 | 269, 317, 308 | 105, 91, 138 | 6.3, 6.2, 6.5 | 137 |
| 0.3.0 | 600 each | 89, 83, 86 | 100, 96, 99 | | 2.1, 1.9, 2.1 | 124 |
| PostgreSQL | 200 each | | 241, 212, 260 | | 2.2, 1.9, 2.0 | |
| Valkey | 200 | | 510 | | 0.8 | |
| Steady | 200 each | 23, 23, 24 | 32, 28, 38 | 20, 19, 22 | 60.2, 56.0, 63.6 | 137 |
| 0.3.0 | 200 each | 16, 14, 16 | 20, 18, 24 | | 40.9, 35.4, 42.3 | 120 |
| PostgreSQL | 200 each | | 57, 48, 42 | | 83, 78, 78 | |
| Valkey | 200 | | 74 | | 15.1 | |
| Steady, one reducer | 200 | 23 | 33 | 22 | 30.7 | 157 |
| The floor | | | | 23 | 21.7 | |
| `staggered` | 400 | 157 | 185 | 66 | 106.1 | 140 |
| 0.3.0 | 400 | 129 | 140 | | 91.8 | 121 |
| `staggered`, one reducer | 200 | 153 | 175 | 60 | 52.9 | 157 |
| `staggered`, expect | 400 | 50 | 95 | 69 | 109.6 | 140 |
| `staggered`, expect, JSON | 200 | 42 | 106 | 91 | 207.8 | 138 |
| `staggered`, inferred† | 200 | 1,398 | 2,055 | 63 | 87.1 | 144 |
| `skewed`, expect | 200 | 33 | 131 | 52 | 502 | 152 |
| `skewed`, expect, JSON† | 200 | 66 | 121 | 87 | 405 | 155 |
| `skewed`, JSON† | 200 | 71 | 231 | 87 | 369 | 152 |
| `skewed`, inferred† | 200 | 50 | 1,854 | 52 | 308 | 155 |
| `crowded` | 600 | 20 | 102 | 87 | | 807 |
| `kill-node`, expect† | 200 | 49 | 99 | 69 | 90.1 | 156 |
| `pause-node`, expect† | 200 | 54 | 304 | 69 | 82.2 | 145 |

`cut-node`, `cut-inward` and `cut-outward` exited at once with no figures on that machine, and their error was not kept. Plain `skewed`
gave none either: it was running when the lanes' time ran out. Plain `staggered` over JSON, 0.3.0 with one reducer, and `e5d0d3d` were not run.

The default costs twice the CPU of one reducer a node at these light loads, with about the same latency.
