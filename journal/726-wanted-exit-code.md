# `clippool wanted` exited 0 for an incomplete job

Found by an independent test of the clients, run by a model (`clients-wanted-exit-code`). A script went on as if the job had a result.

**Cause.** It never read the job's status.

**Fix.** It reads it at the end, and exits 3.

**Test.** `test_wanted_exits_3_for_a_job_with_no_estimate` in `tests/client/test_outages.py`.
