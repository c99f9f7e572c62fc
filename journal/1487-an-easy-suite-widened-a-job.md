# An easy suite beside a small hard one made an interval five times as wide

**Found by** an independent test of the fixes to the estimator, run by a model: `numbers6-easy-suite-widens-job`.

**How it showed.** An honest job gave 0.513 in 0.315 to 0.534, with no doubt.

**Cause.** The gap between the suites passed for skew, and [1312](1312-small-equal-groups.md) gave the small one's room to any job.

**Fix.** Only a job with `equal_groups` takes it, which is where 1312's intervals missed. Others are as in 0.7.0.

**Test:** `test_an_easy_suite_beside_a_small_hard_one_costs_the_job_no_width` in `tests/pooling/test_paired_readings.py`.
