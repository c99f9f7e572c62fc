# What the first fixes of 0.13 cost

**Method.** `clippool simulate staggered` and `clippool simulate burst`, with their defaults, on 32 quiet cores. We ran 0.12.0 and `d8a0d69e` alternately, three times each. Every run passed its audit.

| | 0.12.0 | With the fixes |
|---|---|---|
| `staggered`, median in ms | 33.0, 31.7, 31.8 | 32.7, 32.0, 34.1 |
| `staggered`, p99 in ms | 60.6, 60.9, 51.2 | 47.4, 51.1, 58.1 |
| `burst`, p99 in ms | 214, 186, 189 | 224, 180, 218 |
| `burst`, the service's CPU seconds for a million reports | 6.0, 5.3, 5.2 | 6.2, 5.3, 6.0 |
| CPU seconds of both, with the load | 183, 178, 173 | 184, 174, 186 |

The ranges overlap in every row. Each run has 200 jobs, and a firm p99 needs 2,000.

Both workloads send whole shards. The costs to backups, spools and calls that change a job were not timed.
