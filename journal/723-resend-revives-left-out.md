# `resend --to` brought back a worker that was left out

Found by an independent test of the clients, run by a model (`clients-resend-revives-left-out`). The new job was final at 0.56, where 0.8
was right.

**Cause.** The verb moved every late report, whatever the new job's `without_workers` and `without_shards`.

**Fix.** Moved reports are marked as such, and the node refuses as void those that the new job left out. They stay in the spool, and keep the
mark. The first fix read the new job's spec in the client. It failed for a token that may only report, and for an `AsyncReporter`.

**Test.** `test_resend_brings_back_nothing_that_the_new_job_left_out` in `tests/client/test_spool.py`.
