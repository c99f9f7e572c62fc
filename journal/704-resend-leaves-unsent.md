# `resend` exited 0 with reports left

Found by an independent test of the clients, run by a model (`clients-resend-leaves-unsent`). It skipped another user's files, and all past
56 MB, in silence.

**Cause.** Only log lines told of them, and the verb silenced the log.

**Fix.** A reporter takes more of the folder as it makes room, and `flush` waits for that. The spool lists what it leaves, and the verb
prints that and exits 1.

**Test.** `test_resend_says_what_it_leaves` and `test_a_spool_larger_than_a_reporters_memory_is_sent_whole` in `tests/client/test_spool.py`.
