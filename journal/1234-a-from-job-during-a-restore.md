# A `from_job` during a restore lacked the backup's late reports

**Script:** `ops3-from-job-during-restore`. **Found by** an independent test of the operator's tools, run by a model.

**Cause.** A job was decided through its register, and its late reports were stored at the end of the page.

**Fix.** From format 6, the restored job itself carries the earliest stamp of its late reports. They are stored all at once, so until a read finds one that early, it answers 503,
and a backup names the job. That outlasts a crash of the restore.

**Dropped:** storing them first. Another job could then take the id, and inherit them.

**Test:** `tests/node/test_backup_late.py`.
