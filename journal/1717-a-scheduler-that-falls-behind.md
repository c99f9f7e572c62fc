# A scheduler that falls behind

**Problem.** `python -m benchmarks.scheduling_cluster cost 5` offers 3,200 shards a second, each of 20 rollouts of 0.25 s. Workers now tell of each score, which is 64,000 a second.
Their messages queued for longer than a lease. The scheduler then took live attempts for lost, and read the whole job again for each such worker, which made the queue longer.

| One run each, with the nodes and the load on eight cores of a busy machine | Shards a second | Shards run twice |
|---|---|---|
| 0.9.0 | 3,032 | 5 |
| Telling of each score | 334, and 403 under a profiler | 6,379 and 7,834 |
| The lease grows by four of the median worker's round trips, and a job is read again only for a worker that sends records | 578 under a profiler | 0 |
| Sweeps wait as long, since news comes no sooner | 1,221 | 0 |

That is 24,000 scores a second, and still 2.5 times less than 0.9.0. It is a known issue. Untried: telling of short draws in larger batches, which
a lost draw's age would have to allow for ([1715](1715-the-age-of-a-lost-draw.md)).
