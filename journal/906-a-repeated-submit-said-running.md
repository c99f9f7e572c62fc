# A repeated submit said "running" of a closed job

**Script:** `record2-repeated-submit-says-running`. **Found by** an independent test of recorded requests under faults, run by a model.

**Cause.** A submit whose nonce had made the job was answered with empty progress and no read, however long ago that was.

**Fix.** That short cut is only for a job that was stamped during this call.

**Test.** `tests/promises/test_repeated_submit.py`.
