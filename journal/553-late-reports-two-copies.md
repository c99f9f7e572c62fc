# A busy node lacked late reports, and said 200

**Script:** `known-K3-late-reports-two-copies`. **Found by** an independent test of the known issues, run by a model.

**How it showed.** After a 4 s cut, a busy node lacked four late reports for a minute, and was healthy throughout.

**Cause.** They were compared only while both ends were idle, and health did not count them.

**Fix.** After its own absence, a reducer copies them before it is healthy. The routine comparison runs every 2.4 s, busy or not, within the same 2%
of its time, and only over partitions that differ. A job that differs three times in a row is copied even if its reports keep coming.

An older test then showed why a healthy node had once lacked closed jobs. After a pause, both siblings say for a moment that they do not hear it, so
it had nobody to be behind. They now count until they are lost.

**Test:** `tests/reducer/test_late_reports.py`, `tests/reducer/test_catching_up.py`.
