# A restore forgot whose late reports the backup lacked

**Found by** an independent test of late reports, run by a model (`storage3-restore-forgets-lost-late`).

**Cause.** The file's column was empty both for "none" and for "lost".

**Fix.** The header lists those jobs, and the expired ones that a cluster with a longer `keep_reports_s` could otherwise take over. A damaged column counts the same. Before it restores such a job, `restore` has a quorum note
the loss, so a crash between the two hides nothing. It names the jobs, and exits with 1. A replica that already has the job's result notes nothing. Whatever part of the late reports the file has is left out, since it would pass for the whole.

**Limit:** a file of an earlier release has no such list.

**Tests:** `tests/node/test_backup_late.py`.
