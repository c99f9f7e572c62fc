# One fast clock expired a series' reports

Found by a model that read the code of backups.

**How it showed.** A writer whose clock is far ahead drops every report from the series as expired, and the marks keep them from being saved again. It was seen only in the test.

**Cause.** The shipper went by its own clock.

**Fix.** Each reducer gives its time in the survey. Expiry and a round's time are no later than the median.

**Test.** `tests/backup/test_writers.py`, `test_a_writer_whose_clock_is_ahead_expires_nothing`.
