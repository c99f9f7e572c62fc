# Expired late reports left a digest that no backup could give

**Scripts:** `core8-replay-spoils-owed-digest` and `core8-old-digest-blocks-restore`. **Found by** an independent test of the core, run by a model. Both came with [1500](1500-an-older-backup-passed-for-all.md).

**How it showed.** Late reports expired, `keep_reports_s` was raised, and a whole backup was restored. The restore exited 1 and the 410 stayed, where 0.8.0 had gone on.

**Cause.** What was owed was the tag that a chain was stored with, and not always one that rows can give.

| Case | Fix |
|---|---|
| A replay or a resend after expiry was added to the tag again | It is compared with the expired chain, if that is still stored. A row that is left is owed by itself, without its stamp, so a backup that has it pays |
| The tag was an earlier release's | The debt is worked out from the rows, before the first of their segments goes. The tag that a backup lists is renewed in memory too |
| The tag stood for several losses (from reading) | Each loss is owed, with the newest rows that are left |

**Rejected unbuilt.** Owing nothing for rows that come after expiry. A row that was only in the log when the setting fell would then be missed with no 410.

**Cost.** Each segment of late reports is read once more before it goes, beside the writer. Rows that come after expiry leave up to 64 tags of 40 bytes for their job.

**Limits.** Of the rows that come after expiry, each write owes a job's newest 16, and none past those 64.
A backup can still list an earlier release's tag for reports that have expired but are stored: during the upgrade, before a start's renewal, or once part of the chain has gone.
After that one is restored, the job keeps its 410. Restore the whole backup alone into a new cluster.

**Tests:** `tests/reducer/test_expired_late_reports.py`.
