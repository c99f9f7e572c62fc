# Rot in a late report that was never saved gave 410 for good

**Found by** an independent test of the fixes to storage, run by a model, as a lead.

**How it showed.** One replica alone had a late report, whose sender got `unavailable`. Its record rotted, and every `from_job` of the job got 410.

**Cause.** A replica that heard of a broken chain marked its own as lost, though its disk was sound and proved that the report had reached no quorum.

**Fix.** Only a slot that is being rebuilt inherits such marks: from its leaver if that is whole, and else from all donors. Otherwise a quorum read decides. If a quorum
has lost nothing, the broken chain is made whole from it. If none can be had though all answer, the others note the loss, so that a later report does not hide it.

[938](938-open-bugs-of-late-reports.md) has what is left.

**Tests:** `tests/reducer/test_late_reports.py`.
