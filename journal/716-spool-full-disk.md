# No reporter opened on a full disk

Found by an independent test of the clients, run by a model (`clients-spool-full-disk`). 0 of 10 reports went out.

**Cause.** Opening a spool had to create a segment, and `resend` had to copy refused reports.

**Fix.** Lack of room is no error at opening. A file that cannot be copied is kept until its reports are settled.

**Test.** `test_neither_many_files_nor_a_full_disk_keep_reports_in` in `tests/client/test_spool.py`.
