# After a resend, the later of two late rivals could count

**Script:** `disks-resend-reorders-late`. **Found by** an independent test of the fixes to storage, run by a model.

**How it showed.** A replica missed a report, and got its resend after a rival. A restore from its copy counted the rival.

**Cause.** Digests left stamps out, so no repair brought the earlier one.

**Fix.** They cover stamps. Replicas merge to the earliest stamp of each report, and then agree.

**Test:** `tests/reducer/test_late_reports.py`.
