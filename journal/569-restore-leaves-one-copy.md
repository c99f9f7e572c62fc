# A restore could end with reports on one disk

**Script:** `operator-restore-leaves-one-copy`, `operator-restore-slow-disk`. **Found by** an independent test of the operator's tools, run by a
model.

**How it showed.** After a short outage a restore exited 0, and one lost disk then took late reports and a large job's. On slow disks it timed out.

**Cause.** What skips the register went to one replica, and to others only if they had never failed. Each job had syncs of its own.

**Fix.** It must reach a quorum, or the restore fails. A replica that lacks such reports looks for them at once. A page's jobs share their syncs.

**Test:** `tests/node/test_bad_disks.py`, `tests/node/test_backup_late.py`.
