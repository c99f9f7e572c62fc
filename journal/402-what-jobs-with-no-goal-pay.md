# What a job with no goal pays for stopping

**Choice: a job's count of rollouts goes out with its last saves, not before them.**

Stopping added three things to every job: the scheduler's count of rollouts, with a note every 2 s and before a save that may close the job;
the seed's order in the deck; and `interval_these_tasks`. None had been timed on a cluster. We built the same code without the three.

The note before the last save was a whole synced round trip, in series. Reports wait for their batch, and a note does not, so a note that is
sent just ahead reaches the replicas first. If it does not, the count only lacks the latest rollouts.

`python -m benchmarks.scheduling_cluster turnaround 4 100`, on 32 quiet cores, in rotating order:

| | Without the three | Note, then save | Together (chosen) |
|---|---|---|---|
| Four jobs of 2,000 shards on 600 workers, mean s | 7.10, 7.12, 7.09 | 7.10, 7.07, 7.11 | 7.10, 7.10, 7.14 |
| 20 instant shards, median ms | 25.9, 29.3, 25.7 | 29.5, 26.6, 27.3 | 26.2, 27.1, 25.7 |
| Reducers' CPU, ms a shard | 0.59, 0.58, 0.57 | 0.58, 0.58, 0.63 | 0.62, 0.65, 0.64 |

Large jobs take the same time. The round trip was about 1 ms on this disk, which is within the noise. It would be more on a slow one.

Pushed reports, `simulate burst --rounds 3`, six runs each:

| | Without the three | With them |
|---|---|---|
| p50, ms | 119 to 149, median 136 | 128 to 153, median 145 |
| p99, ms | 148 to 170, median 163 | 160 to 206, median 179 |
| CPU, s a million reports | 3.5 to 4.0, median 3.75 | 3.6 to 4.5, median 4.1 |

**The last column of both tables was not installed like the others:** it had no compiled bytecode. We saw that only afterwards. Of the three, a pushed job
runs only `interval_these_tasks`. That takes 14 µs of a pooling's 478 (medians of 1,500 alternating runs), or 0.2% of the 7.5 ms that such a job costs.

So we ran the bursts again with both installed alike, six each, on four cores of a shared machine, with one reducer a node and data in memory:

| | Without the three | With them |
|---|---|---|
| p50, ms | 299 to 417, median 331 | 295 to 395, median 326 |
| p99, ms | 415 to 589, median 444 | 418 to 622, median 455 |
| CPU, s a million reports | 3.0 to 3.6, median 3.2 | 3.0 to 3.2, median 3.1 |

The gap is gone. The CPU of jobs with a task was not measured again.
