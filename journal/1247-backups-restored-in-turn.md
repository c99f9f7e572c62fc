# Backups restored oldest first hid a loss

**Script:** `ops5-restore-oldest-first-hides-loss`. **Found by** an independent test of the operator's tools, run by a model.

Both cases need a backup that lists a job's late reports as lost, as in [1341](1341-a-loss-from-a-backups-list.md), and a new cluster.

| How it showed | Cause | Fix |
|---|---|---|
| After an older backup and then that one, a `from_job` silently lacked reports | A job that was already there was trusted | If its late reports came from a backup, or it has none, they must prove the listed digests |
| After that backup and two rebuilt disks, a whole one left the 410 | The loss had its digest and an "unknown" one, and a rebuilt replica inherits only their sum | "Unknown" is noted only if there is no digest |

The same test noted, from reading, that an old node would drop those digests in a restore during an upgrade, and a job's redone workers too. Such jobs are now left out, and named, until the upgrade ends.

**Rejected unbuilt.** Asking every job for the proof. It is not complete, so a restore could spoil a job that its own cluster has whole.

Two cases were left open, and are fixed in [1500](1500-an-older-backup-passed-for-all.md) and [1501](1501-rebuilt-disks-inherited-a-sum.md).

**Tests:** `tests/reducer/test_restoring_in_turn.py`.
