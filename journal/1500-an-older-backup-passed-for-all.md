# An older backup passed for all of a job's late reports

**Found by** independent tests of the operator's tools, run by a model, and left open in [1247](1247-backups-restored-in-turn.md).

**How it showed.** After a restore, a `from_job` went on without late reports that had been saved, and gave no 410.

| Case | Cause | Fix |
|---|---|---|
| They had expired | Their digest went with their segment | The archive keeps it for good (`late_owed.py`). It travels with the result in a repair, and in backups |
| They are damaged in the newer backup | Only their own row knew their digest | A backup has a table of digests, stored twice. In a file of an earlier release, the row's length and checksum stand in |
| Another came between two restores | A job restored with none had no mark, so it then passed for the original | Every restored job has `is_restored`, from format 7 |

A job that has been restored, or whose late reports were dropped, answers only once its rows prove each such digest.

**Cost.** 40 bytes on each disk for each job whose late reports expire, and 80 in a backup for each that has any. To go on with the fewer reports of an older backup, restore it alone into a new cluster.

**Limit.** Late reports that expired under an earlier release left no digest (a strict xfail in `tests/known_issues/test_storage.py`). A cluster where one came after the backup, and one where none did, then hold the same bytes.
The same goes for a job whose whole row is lost from an earlier release's backup, which the restore counts as damaged.

**Tests:** the last four in `tests/reducer/test_restoring_in_turn.py`. Two older tests restored a backup from before a late report that then expired, and expected a `from_job` to go on without it.
They now let another job's report expire (`send_late`).
