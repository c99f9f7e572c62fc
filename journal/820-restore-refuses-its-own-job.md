# A restore could not bring back a result whose job an old disk had as open

**Script:** `operator-restore-refuses-own-job`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After `accept-loss`, restore called the job another's, and it then closed as `incomplete`.

**Cause.** A backup's result could be proposed only for a job's first register.

**Fix.** If the open job has the result's nonce and time of acceptance, the result is proposed for its current register, with a prepare. So it
races the job's own close safely: every replica ends with one result. Telling the replicas the result directly would not be safe in that race.

**Test:** `tests/reducer/test_restoring_over_open.py`.
