# A restore during a move could store late reports on replicas that had left

**Script:** `ops3-restore-during-move`. **Found by** an independent test of the operator's tools, run by a model, as a lead. The script passed in one run before this fix, after [1234](1234-a-from-job-during-a-restore.md).
The test forces the case with an old map.

**Cause.** Late reports go straight into the archives of the replicas that the map named before the page. Nothing checked that those still held the job.

**Fix.** The map is read after each page, and the jobs whose replicas have changed are sent again.

**Test:** `tests/node/test_backup_late.py`.
