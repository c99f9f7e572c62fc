# A goal weighed groups alike though neither job did

**Found by** an independent test of the estimator, run by a model (`numbers5-equal-groups-without-groups`).

**How it showed.** A baseline had `equal_groups` and no groups. A job with groups stopped as `worse` against it, where `compare` said higher. No release had this.

**Cause.** The baseline passed on a setting that does nothing in its own job.

**Fix.** Estimator 7 drops `equal_groups` from a job with no groups before it pools, so no side of a comparison has it.

**Test:** `test_equal_groups_in_a_baseline_with_no_groups_does_nothing`.
