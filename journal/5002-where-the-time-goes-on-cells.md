# Where the time goes on cells

[5000](5000-where-the-time-went-in-0-15.md) has 0.15's table and the way the limit is counted. Here 0.15.0 and the new code ran in turn, three times each, on a fresh machine of 32 cores (AMD EPYC) that ran nothing else.

## The main job at its full rate

30 jobs of 2,000 x 20 rollouts of 4 s, on 150 real workers of 512 slots, which offers 19,000 scores a second. Three nodes of four reducers had 12 cores and no TLS, and the load had 20. The cells are those of `5d1f7a7c`.
This is the full rate, but not the full size: that has run only [with stand-ins for workers](5060-gates-and-the-leaders-turns.md). 0.15's first two runs waited 76 and 146 core-seconds for their host, and its third 23. The cells' waited under 3.

| Seconds, as half, 90% and last | 0.15.0 | Cells | The limit |
|---|---|---|---|
| A worker starts its first rollout | 1, 1, 1 in each | 1, 1, 1 in each | 0 |
| A worker starts its last | 115, 115, 127; 93, 93, 106; 89, 89, 97 | 61, 61, 61 in each | About 62 |
| The team holds a result | 81, 113, 142; 90, 109, 122; 86, 105, 115 | 64, 87, 92; 63, 88, 92; 64, 87, 92 | 65 to 72, 89 to 96, and 98 to 124 |
| From the last rollout to the result, in jobs that gave up no draw: half, last | 0.31, 3.1; 0.51, 3.9; 0.37, 8.2 | 0.07, 0.07; 0.10, 0.12; 0.07, 0.09 | 0.003 |
| How many jobs those were | 10, 11, 9 | 3, 3, 2 | |
| The same, in the others, which first wait for draws to be overdue | 1.6, 5.2; 1.8, 10; 2.5, 11 | 0.62, 4.0; 0.94, 5.5; 0.91, 5.3 | |

| Until the queue ran out | 0.15.0 | Cells | The limit |
|---|---|---|---|
| Scores a second | 10,797; 13,294; 13,936 | 18,591; 18,615; 18,603 | 19,000 |
| Sound slots that ran | 57%, 71%, 74% | 100% in each | 100% |
| The nodes' cores that compute | 6.1, 7.4, 7.4 | 1.09, 1.12, 1.04 | |
| In the kernel | 0.64, 0.66, 0.58 | 0.23, 0.23, 0.21 | |
| The busiest reducer's core | 0.97, 0.96, 0.96 | 0.36, 0.38, 0.33 | |
| The disk is busy | 21%, 30%, 21% | 6%, 7%, 6% | |
| The machine sends, in MB/s | 24, 28, 30 | 27, 27, 27 | |

| Over the whole run | 0.15.0 | Cells | Must, aim |
|---|---|---|---|
| Nodes' CPU for a rollout, in µs | 674, 676, 635 | 101, 105, 96 | 100, 25 |
| Workers' CPU for a rollout, in µs | 1,252; 1,184; 1,128 | 333, 329, 291 | 200, 80 |
| The mean job over its ideal | 1.20, 1.26, 1.24 | 0.90, 0.91, 0.89 | 1.15, 1.05 |
| Extra rollouts | 0.5%, 0.6%, 0.5% | 0.1% in each | |
| Bias toward slow outcomes, in standard errors (each ±0.18) | +0.07, +0.15, +0.31 | +0.33, -0.08, -0.11 | |
| The least share of a job that counted | 0.9999 | 0.9998, 0.9999, 0.9999 | |

All 180 results were right. The ideal schedule waits for every draw, and a job may give up its few overdue ones, which is how cells pass it. They give some up in more jobs than 0.15 does, so the latency of whole jobs rests on only eight.

**What it shows.** Slots no longer wait for the cluster, and the nodes' cores are idle nine tenths of the time. The last third of the run is the tail of long draws, as in the ideal schedule.
The nodes take about 70 µs a rollout while work is queued. The rest of the 100 is that tail, in which twelve reducers tick with little to do, and the closes. So the next costs to cut are the idle reducers, the ages, and the leader's fixed cost for a turn ([5060](5060-gates-and-the-leaders-turns.md), [5040](5040-a-scheduler-in-columns.md)).
The workers miss their must: the benchmark's own function took 180 to 258 µs on bare asyncio, on a busy machine ([5050](5050-a-worker-that-is-not-woken.md)).

## A burst of closes

200 jobs of 40,000 single rollouts end at once, sent by the SDK with their `uri`s. The nodes shared the 32 cores with the client. This path needs no switch. The new code is `373f0543`, and the load was a script that runs on both, of which `benchmarks/closing_burst.py` is the port.

| Seconds | 0.15.0 | Now | Must, aim |
|---|---|---|---|
| The median | 7.64, 4.78, 5.24 | 0.66, 0.68, 0.71 | |
| p99 | 19.2, 13.3, 14.3 | 1.18, 1.20, 1.26 | 0.4, 0.09 |

0.15's first run waited 599 core-seconds for its host. [5030](5030-uris-as-a-column.md), [5031](5031-background-work-waits-for-a-burst.md) and [5021](5021-closing-from-columns.md) say what each change gained alone.
These rollouts are still in the old cells, and not in the table of draws. A burst of jobs of draws has not been run on a cluster.

## What cells cannot do yet

| Gap | More in |
|---|---|
| Shard functions, and so lm-eval; `parity`, `replicate`, named limits, and jobs that are uneven or have over 2,000,000 rollouts. These are refused with a reason | [5040](5040-a-scheduler-in-columns.md) |
| Races of `seeded` jobs, `unvouched_workers`, and a bound on the rows that `RetryLater` leaves | 5040 |
| Probation, metrics marked `judge`, waiting for a likely verdict, and evidence that outlasts a leader. With heavy tails and a slow worker, the last small job takes 2.05 times its ideal, where 0.15 took 1.41 | [5041](5041-tests-of-workers-in-a-cell.md) |
| Failures' traces are saved, but results and `explain` do not show them. A subprocess that is killed for a neighbour's memory counts as its rollout's failure | [5051](5051-whose-failure-it-was.md) |
| A lengthened deadline, forecasts, and a shard's running rollouts. A takeover takes 2 to 2.5 s after a pause or with 5,000 workers, against a must of 2 | [5060](5060-gates-and-the-leaders-turns.md) |
| Summaries by shard. A resumed job closes at the speed of the old cells, and redoing a worker leaves its ages in what was taken over | [5020](5020-reading-a-table-of-draws.md), 5021 |
| The SDK's rollouts in the table of draws. A claim's answer is not paged, and a redo copies a job's rows in one step | [5010](5010-how-a-replica-holds-draws.md) |
| The seeded net has no goals and no lying workers, and does not check `clip_bound` | [5100](5100-a-net-for-the-new-scheduler.md) |
