# `cancel` showed a deleted job

Found by an independent test of the fix of entry 3273, run by a model: `again-calls-cut-node-cancel-shows-deleted`.

**How it showed.** A cut-off node gave a deleted job's `params` to `cancel` and to a repeated submit.

**Cause.** Only reads were checked.

**Fix.** The check is made wherever a closed job is returned.

**Test.** `tests/security/test_ended_access.py`.
