# The promises, checked for 0.12

**Question.** Do the promises hold under load while nodes, zones and workers fail? A model that wrote none of the code recorded real clusters, and judged the records with a checker of its own.

**Answer.** The five promises and deletion held on `3cf7b39b` and `b01adb73`. The rule of first draws broke on `b01adb73`, and this entry has no fix.

## What was checked

| Promise | The record must show |
|---|---|
| Exactly once | Each saved report or rollout counts, and each counted one was sent. The lowest attempt wins. The lists and the plain mean fit the reports. |
| Identical for good | Every read of a closed job has the same bytes, and none says "running" afterwards. |
| Incomplete | The status follows the recomputed coverage. Only a final job has an estimate. No deadline fires early. |
| The bound | A precision of 1e9 among 2,000 shards is flagged. Dropping or replacing it stays within `clip_bound`. |
| Never lost | An accepted job is never unknown, and closes. A 429 has a retry hint, and leaves no job. |
| First draws | Each counted score is in its worker's own log. It is the first draw, or is in `redrawn`. No trial counts. A score that was shown stays. |
| Deletion | The id answers 410, except on a node that is cut off. No other id does. |

## Method

Six nodes in three zones took reports, single rollouts and deletions over HTTP. Nodes and zones were killed, restarted, paused, cut off, and given empty or old disks, and at times all nodes were killed.
Each fault waited for `/healthz`. Five real workers with 48 slots each were killed, stopped, paused and cut off meanwhile.

| Commit | Seed | Ledger | Seconds | Calls | Jobs | Deleted | Faults: nodes, workers | Workers' scores | Listed stand-ins | Unlisted later draws |
|---|---|---|---|---|---|---|---|---|---|---|
| `3cf7b39b` | 3195 | 3 | 470 | 212,121 | 7,682 | 1,681 | 44, 71 | 99,612 | 2,660 | 0 |
| `b01adb73` | 3196 | 5 | 390 | 179,791 | 6,502 | 1,455 | 36, 54 | 72,813 | 2,192 | 8 |

The checker has 32 rules, and caught all 37 forgeries of each record. The project's own checker also passed its 61 rules on `3cf7b39b`, with `--light` and eight faults of zones, and missed no forgery.

## Found

**Five reruns in one job were not in `redrawn`.** Its rollouts took 0.7 s on average. A worker was killed 1.4 s into the job, and all nodes were killed 3 s later.
Five draws from about the worker's last 0.1 s ran again 16 s later, unlisted. None was its shard's first rollout. The job listed 49 others.
The cause is unknown. The two runs had different faults, so they do not show that the later commit brought it.

**Three rollouts counted a draw that began 1.6 to 2.0 s after a copy.** Each time, the worker with the lower attempt was cut off for 3 s, and began its draw just after the cut.
The manual allows the wrong order for starts "only a network delay apart", which may or may not cover this.

**Nodes that were cut off served deleted jobs** in 49 and 141 calls, as the manual allows. Ten of those came up to 0.5 s after the cut ended, before the cluster was healthy.

## Wrong guesses

A trial run loosened two rules. The checker took trials for first draws, and it ended a cut-off node's excuse with the cut, where it now ends with the return to health. No rule changed during or after the two runs.

## Not checked

Latency, intervals, backups, upgrades, TLS, teams' tokens, five replicas, parity and convictions were left out. Only the project's checker ran redos. A kill keeps unsynced writes, so no run was a true loss of power.
