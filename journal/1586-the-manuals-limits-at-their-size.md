# The manual's limits at their size

**Run by** a model, on three nodes of one reducer each, on a machine with a load average of 40 to 60. Another team sent one-shard jobs throughout, and one node was killed and restarted.
A watcher would have ended the cluster at 12 GB in all, and never did. Each row is the last run of its case. The longest step is the event loop's processor time.

| Limit | Small jobs that failed | Longest gap between two | Longest step | Recovery | Peak of a reducer |
|---|---|---|---|---|---|
| 1,000,000 shards with 16 metrics, one short | 0 of 363 | 0.4 s | under 0.1 s | 10 s | 1,109 MB |
| The same, nearly all short | 0 of 370 | 0.4 s | 0.66 s, since mended | 8 s | 1,290 MB |
| 1,000,000 names of 128 characters, and a `from_job` | 0 of 407 | 1.3 s | 0.29 s | 9 s | 964 MB |
| A result with 500,000 ranges | 0 of 189 | 2.4 s | 0.21 s | 6 s | 490 MB |
| 1,000 groups in 100,000 ranges with 16 metrics, and 2 MB of `shard_names` | 0 of 106 | 0.4 s | under 0.1 s | 4 s | 299 MB |
| A goal, with 1,000,000 shards, 1,000 groups and 16 metrics | 0 of 138 | 0.2 s | under 0.1 s | 4 s | 170 MB |
| 24,900 open jobs, which complete at once | 0 of 716 | 1.8 s | 0.26 s | 43 s | 325 MB |
| 3,000 jobs with 62 kB of labels | 0 of 194 | 1.5 s | 0.27 s | 14 s | 1,097 MB |
| 40 batches at once, of 50,000 reports and 8.2 MB | 0 of 56 | 2.5 s | 0.09 s | 4 s | 608 MB |
| 100,500 failures of 1 kB | 0 of 282 | 1.2 s | 0.29 s | 7 s | 349 MB |
| 10,000 waits on one job | 0 of 35 | 2.8 s, as they connected | 0.10 s | 3 s | 233 MB |
| 180,000 late rivals | 0 of 98 | 0.2 s | under 0.1 s | 4 s | 206 MB |

Past the limits on shards, metrics, groups, `shard_names`, a spec, a worker's name, and a batch's bytes and reports, a 413 or 422 named the limit within 0.1 s.
[1584](1584-coverage-read-the-whole-table.md) and [1585](1585-more-steps-took-a-whole-job.md) have what the first runs found.

**Not run:** 50,000 calls in flight, the limit on open files, a baseline of 100,000 shards, and the largest jobs with a `task`.

**Still open.** Nothing new was tried for a surge in which a node dies ([1260](1260-a-surge-collapsed-when-a-node-died.md)), since a valid run needs idle cores,
or for a new cluster's guess of its speed ([1261](1261-first-submits-lowered-the-speed.md)).
