# A second `close()` did not wait

Found by an independent test of the clients, run by a model (`clients-second-close-drops`). The process exited 0 with 0 of 50 reports saved.

**Cause.** It returned as soon as the first had begun.

**Fix.** Each waits, and the last stops the reporter.

**Test.** `test_a_second_close_waits_too` in `tests/client/test_every_report_ends.py`.
