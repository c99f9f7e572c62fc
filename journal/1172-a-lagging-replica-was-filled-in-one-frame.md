# A replica that lagged at a close got all of a job's reports in one frame

**Found by** the full test run, once other changes had shifted that test's schedule.

**How it showed.** A proposer sent 999 reports at once, where a slice has 50.

**Cause.** What a late promise lacked was sent whole.

**Fix.** It is sent a slice at a time. All slices are still copied in one step.

**Test.** `test_closing_and_reading_it_never_moves_more_than_a_slice_at_once` in `tests/reducer/test_large_jobs.py`, unchanged.
