# A merged copy put off a goal's stop

**Found by** an independent test of the fixes to replication, run by a model.

**How it showed.** Under 2,000 reports a second, 3 of 13 goals stopped 2 to 8 s late. That did not repeat reliably, so this cause is from reading the code. No release had it.

**Cause.** Taking no redos from a peer's copy counted as an unsealing, which drops a reading that met the goal.

**Fix.** Only a real step does.

**Test:** `test_a_job_that_an_outdated_reading_sealed_is_opened_again_and_goes_on` in `tests/reducer/test_no_long_stalls.py`.
