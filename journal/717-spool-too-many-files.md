# A spool of many files could not be sent

Found by an independent test of the clients, run by a model (`clients-spool-too-many-files`). 1,200 segments raised `OSError` under a limit
of 1,024 files.

**Cause.** Each adopted segment kept a descriptor, for its lock.

**Fix.** A lock only prevents repeats, so a process that holds 64 lets further segments go unlocked.

**Test.** `test_neither_many_files_nor_a_full_disk_keep_reports_in` in `tests/client/test_spool.py`.
