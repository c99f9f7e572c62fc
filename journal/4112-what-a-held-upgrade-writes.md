# What 0.13 and 0.14 write during a held upgrade

A model compared every record and message of 0.12 with those of 0.14, field by field, by importing both. It then read each new value's writer, and the older reader. Nothing below was run, except where a test is named.
`msgspec` passes over unknown fields of a map, and over extra ones at the end of an array. So the question is what an older release does without them.

| Added | Before the upgrade ends |
|---|---|
| `LostDraw.lost_by` and `cut_short`, `Closed.losses` and `redos`, `RedoDecision.ends`, late failures' rows | Not written to reports or decisions. Each waits for format 12, the job's or the cluster's. |
| `Amendment.held`, `nonces` and `label_changes`, tokens' `nonces` and `quota_ms`, a team's own convictions, job tokens that a redo ends, `Membership.wanted` and `unseating` | Not written by the nodes. |
| The same, when a restore brings them from a backup | **A bug:** older nodes showed a job's first labels, and dropped the later ones. Such a job is now left out until the upgrade ends, and `restore` exits with 1 (`tests/backup/test_shares_in_upgrade.py`). Without `held`, shares stay off. The others only lose their fix on the older nodes. |
| `MergeOpen`, `ExportBroken`, `Resume.kept_out`, `Restore.holds_shares` | Not sent. **A bug:** after `accept-loss`, `restore` then left an open job's reports out, and exited with 0. It now exits with 1 (the same file). |
| `Listed.held_to` in checkpoints | An older host ignores it, so the attempt is also marked as a batch, all of whose draws that host lists. |
| `Listed.waited_s` and `ignores_reach`, `Checkpoint.watch`, `draws_differ` and `generation` | Ignored, so an older host acts as it always did. A newer one takes their absence for a checkpoint of that release. |
| `Order.is_late`, `Assignment.is_single`, `News.is_between`, `WorkerInfo.zone_is_host` | Ignored. Each default is what the older release does. |
| `Fate.watched_until` of minus infinity | Hosts of 0.12 already set that value themselves. |
| `NO_BULK` among a job's full shards | An older sender takes it for a shard that no job has. |
| `PartitionMap.lives` | It is `(0,)`, as an older release reads it, unless the newer one founded the cluster. That shuts older ones out. |
| `Roster.ledger_id` and `of_five`, `Known.removed_hosts`, the `gone/` keys, `JobState.quiet_s`, `Round.objects`, marks and spare standings in packs | Ignored, and checksums are of the stored bytes. |
| `Outline.before_ns`, `Waiting` | Sent only to a caller that says that it knows them. |

One difference stays. If 0.13 or later closes a scheduled job with only `max_rollouts_per_shard`, an unfinished shard is missing from its result, but `/reports` on a node of 0.12 lists it as a small one. To match that would bring the older wrong answer back.

Programs that are left behind once the upgrade has ended are in [4108](4108-programs-that-an-upgrade-left-behind.md). The same comparison of 0.14 with this release, at `f246b123`, found one new value that 0.14 cannot decode, in `Fate.kind`. It waits for format 13.
