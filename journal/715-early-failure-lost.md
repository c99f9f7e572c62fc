# A failure that came before its job was dropped

Found by an independent test of the clients, run by a model (`clients-early-failure-lost`). `wanted()` then waited until the deadline.

**Cause.** Any error was final for a failure.

**Fix.** It is repeated as a report is: for `wait_for_job_s` if its job is unknown, and through an outage until the reporter closes.

**Test.** `test_a_failure_waits_for_its_job_and_through_an_outage` in `tests/client/test_every_report_ends.py`.
