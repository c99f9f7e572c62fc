# No slots were wanted during a check

**Found by** an independent test of the fleet's gauges, run by a model (`field-wanted-gauge-zero-during-check`).

**How it showed.** While a finished job waited for a cross-check, `wanted` was 0. An autoscaler removed the pool, and the job closed with the broken worker's scores, at 0.36 for 0.5.

**Cause.** Replays are no job's queued work, and the job had none left.

**Fix.** A job that is held wants the slots that its workers have, less what other jobs want. So the pool stays, and does not grow.
The test is `test_a_job_that_awaits_a_check_still_wants_its_fleet`.
