# Beaten reports multiplied at each restart

**Found by** an independent test of the fixes to the core, run by a model: `core6-beaten-multiply-at-restarts`.

**How it showed.** With 2,000 small open jobs, five restarts took a reducer from 178 to 781 MB.

**Cause.** A restarted replica added both donors' [beaten reports](1345-a-missed-redo-lost-the-sound-rival.md) to its own. Repeats went only once a job was past its room.

**Fix.** A copy's exact repeats go at once.

**Test:** `test_beaten_reports_do_not_multiply_at_restarts` in `tests/reducer/test_redone_workers.py`.
