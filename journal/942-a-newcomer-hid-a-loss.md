# A new or wiped node turned the 410 for lost late reports into a 201

**Found by** an independent test of late reports, run by a model (`storage3-newcomer-hides-lost-late`).

**Cause.** A late report that came during the rebuild began a whole chain on the newcomer, which then ignored its donors' word that the job's reports were lost. The others mended their chains from it.

**Fix.** An inherited loss breaks a chain that is already there, and keeps its rows. Until a replica has been rebuilt, it marks the chains that it gives out as unsure, and those mend nothing.

[938](938-open-bugs-of-late-reports.md) was left for [1230](1230-a-whole-copy-hid-a-loss.md): there, the replica with the whole chain was never told of the loss.

**Test:** `tests/reducer/test_late_gaps.py`.
