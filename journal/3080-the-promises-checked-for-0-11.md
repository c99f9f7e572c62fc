# The promises, checked for 0.11

**Question.** Do the promises hold under load while nodes and zones fail, after the changes to late reports, repair, backups, admission and scheduling?
A model that wrote none of that code recorded real clusters, and judged the records with a checker of its own.

**Answer.** The five promises held in three runs of `93bfdb6b` and two of `af371910`. Trial runs found a bug in continuous backups, which is fixed.
One false alarm of `restore` is open.

## What was checked

| Promise | The record must show |
|---|---|
| Exactly once | Each saved report or rollout counts, and each counted one was sent. The lowest attempt wins. The lists, counts and plain mean fit the reports. |
| Identical for good | Every read of a closed job has the same bytes, and none says "running" afterwards. |
| Incomplete | The status follows the recomputed coverage. Only a final job has an estimate. No deadline fires early. |
| The bound | A precision of 1e9 among 2,000 shards is flagged. A `from_job` that drops or replaces one report stays within `clip_bound`. |
| Never lost | An accepted job is never unknown, and closes. A 429 has a retry hint, and leaves no job. |
| Redo | Each is kept and acts once, and nothing void counts. |
| `from_job` | It takes the counted and late reports, and nothing else. |
| First draws | Each counted score is in a worker's own log. It is the first draw, or is listed as a stand-in. A score that was shown stays. |
| Deletion | The id answers 410 for good, and no other id does. |
| Backups | A new cluster has all that was confirmed before the backup's age: results, reports, deletions and open jobs. A `from_job` gives the same reports in both clusters. |

## Method

Six nodes in three zones had a network namespace each, TLS, and a backup to a folder every 3 s. Clients sent whole reports and single rollouts over HTTP, and
jobs of 2,000 shards through the SDK. Five real workers ran unseeded rollouts, and were killed, stopped and paused.

For 125 s, nodes and zones were killed, paused, cut off, and given old or empty disks, and at times all nodes restarted. Each bad disk waited for `/healthz`, as the manual asks.
Every job was then read. After 25 s more of load and faults, all nodes were killed, and the backup was restored into three new ones.

| Seed | Commit | Differs in | Calls | Jobs | Faults | Backup's age at the end | Stand-ins: listed, unlisted | Broken |
|---|---|---|---|---|---|---|---|---|
| 101 | `af371910` | 12 reducers, jobs of 5,000 shards | 68,158 | 3,448 | 22 | 6.8 s | 961, 178 | The false alarm |
| 102 | `af371910` | `replace_after_s` of 3 | 43,256 | 2,788 | 16 | 3.0 s | 897, 119 | None |
| 103 | `93bfdb6b` | Jobs of 5,000 shards | 48,697 | 2,967 | 21 | 12.1 s | 1,619, 79 | None |
| 104 | `93bfdb6b` | Mostly cuts of zones | 47,668 | 2,828 | 25 | 8.1 s | 310, 14 | None |
| 105 | `93bfdb6b` | `replace_after_s` of 3 | 42,424 | 2,812 | 20 | 8.0 s | 617, 150 | None |

The checker has 60 rules, and caught all 48 forgeries of each record. Seed 104's first new cluster did not start, because the harness had left a cut in place.
We restored the same store into another.

The checker excuses an unlisted stand-in for few reasons. In these runs, the earlier draw's worker was redone, or it began after its job was cancelled, or it was a copy of a draw
dealt to a paused worker, or it followed an unsaved draw of its slot when its worker or job was lost.

## Found

**A backup made a job unusable for `from_job`, in two of five trial runs.** A writer that was cut off saved a just-closed job without a quorum's late reports, with a tag for what it might lack.
Later whole copies never matched that tag. The backup's age was normal, but `restore` exited with 1, and `from_job` got 410. `d3300f92` sought the tag in each copy, and the next run failed again.
The second fix gives no tag unless a replica shows a loss. The bug did not show in the six runs since, one of which had 38 cuts of zones.

**A deleted job was still served by nodes that were never cut off,** for under a second. The deletion had gone to a node whose own cut had just healed, and which tells only the peers that it takes for live.
Seeds 101 and 104 show it for five jobs. The behaviour is unchanged, and [the manual](../docs/guides/housekeeping.md#delete-a-job) now describes it, so the table does not count it.

**`restore` can name a deleted job as lacking.** In seed 101, a job was deleted during the backup's last round. The command exited with 1, and said that it might lack all or part of that job.
The job was rightly restored as deleted. This is not fixed.

**Refusals for a deleted job mislead.** A report is told that the job "closed without this shard", and a rollout that it "was packed for another job with this id".

## Wrong guesses

Trial runs corrected the checker in four places. `plain_mean` weighs a report by its planned rollouts. A redone worker's old reports come last, even if the redo made none of them void.
Redoing a task's worker can make two generations. And the excuses above were added as trials met them. No rule changed during the five runs.

## Not checked

Latency, the coverage of intervals, S3, `cluster resume`, upgrades, five replicas, teams' tokens, bans and parity were left out. A kill keeps unsynced writes, so no run was a true loss of power.
Rollouts took under 4 s, and the fleet had 240 slots, so these runs cannot show the faults of large fleets. No job had enough late reports to be read in pages.

## Older tests

No older test became less strict between `a177ec27` and `93bfdb6b`, and the proofs and the project's checker did not change. Four expected failures became passing tests that ask as much or more.
The seeded fleet no longer takes a trial's answer for a receipt, which is right, since a trial never counts. It still notes a trial's report as sent, so it would not notice one that counted.
