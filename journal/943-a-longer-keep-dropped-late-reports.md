# After `keep_reports_s` was raised, expired late reports were taken for none

**Found by** an independent test of late reports, run by a model (`storage3-longer-keep-drops-late`). 0.6.0 has it too.

**Cause.** Only the current setting and clock said what had expired, and both can go back. The counted reports could outlast the late ones.

**Fix.** Before a replica drops a late report as expired, it stores when that job closed, in the manifest of the results. It vouches for no job up to then, to a read or to a backup. If too few replicas are left
for a quorum, the answer is 410. A recovery inherits that time: as far as its own clock agrees, or all its donors do, so that one clock that was ahead does not spread.
A restore marks the chains that it gives back, and those are served again.

**Limits.** The time is one for the whole archive, so a job that had expired once stays refused even if it had no late reports. A restore's mark was not copied to a rebuilt replica until [1233](1233-a-restores-mark-was-not-copied.md). What expired under 0.6.0 left no trace.

**Dropped:** storing the clock's time, since a clock that was far ahead would then refuse jobs that are yet to come. Also trusting any whole chain that is left, since it may have missed a report that the others have dropped.

**Tests:** `tests/reducer/test_late_gaps.py`, `tests/node/test_backup_late.py`.
