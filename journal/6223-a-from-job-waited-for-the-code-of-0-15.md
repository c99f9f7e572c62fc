# A `from_job` waited for the code of 0.15

**Found by** an independent test of upgrades, run by a model (`admin-from-job-waits-for-0-15-code`).

**How it showed.** A job that spanned the upgrade from 0.15 was cancelled before its first new score. Its `from_job` waited for a fingerprint that no worker can have.

**Cause.** A result had `task_versions` as soon as a leader had granted a draw, even if all of them were 0.15's.

**Fix.** It has them only if a counted draw names one, or if it inherited some.

**Test.** `test_the_fingerprints_of_release_0_15_are_no_versions_though_a_leader_has_granted_draws`.
