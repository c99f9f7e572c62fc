# Rot in a late report that was never saved gave 410 for good

**Found by** an independent test of the fixes to storage, run by a model, as a lead.

**How it showed.** One replica alone had a late report, whose sender got `unavailable`. Its record rotted, and every `from_job` of the job got 410.

**Cause.** A replica that heard of a broken chain marked its own as lost, though its disk was sound and proved that the report had reached no quorum.

**Fix.** Only a slot that is being rebuilt inherits such marks: from its leaver if that is whole, and else from all donors. Otherwise a quorum read decides. If a quorum
has lost nothing, the broken chain is made whole from it. If none can be had though all answer, the others note the loss, so that a later report does not hide it.

**Left:** a whole copy still mends a broken chain. So if both holders of a report lose it at once, and the third has only the job's other late reports, the loss goes unsaid.
Trusting equal tags alone was weighed: a replay adds repeats, so tags differ after a restart, and two damaged disks would give 410 though the third has everything.

**Tests:** `tests/reducer/test_late_reports.py`.
