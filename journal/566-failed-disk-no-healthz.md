# A reducer on a failed disk crashed before it listened

**Script:** `disks-failed-disk-no-healthz`. **Found by** an independent test of disks, run by a model.

**How it showed.** On a read-only disk, `/healthz` refused connections. A full disk with no folder yet did the same.

**Cause.** Opening the log and the archive wrote to the disk.

**Fix.** Both open without a write that succeeds. The reducer says why it waits, gives copies, and starts again once a write works.

**Test:** `tests/storage/test_bad_disks.py`.
