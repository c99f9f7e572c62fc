# A late failure vanished

**Found by** the model that gave failures [the lifecycle of reports](3386-flush-hid-failures.md).

**How it showed.** A failure for a closed job was answered as saved and left the named spool, so a job that carried it on took the rerun for a first run.

**Cause.** The answer did not say that the job had closed.

**Fix.** It says `late` if the closed job has neither a failure of that shard nor the whole shard. The reporter then treats it as a late report.

**Test:** `tests/client/test_resend_moves.py`.
