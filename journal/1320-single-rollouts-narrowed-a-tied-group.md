# Single rollouts narrowed another group's interval

**Found by** an independent test of the estimator, run by a model (`numbers5-single-rollouts-narrow-tied-group`).

**How it showed.** No pass in 30 tasks of 20 rollouts gave 0 to 0.116 alone, and 0 to 0.0065 beside 500 tasks of one rollout. `compare` had the same fault.

**Cause.** A tied group took the whole job's design effect, which is at most the other tasks' size.

**Fix.** It also takes their correlation, of which single rollouts say nothing. In `compare`, a large task may move as far as any task of several rollouts did.
Where 3% of that group's tasks always pass, both covered 61% of 400 jobs, and now 99% or more.

**What remains.** Beside tasks of two rollouts that show no correlation, the job still takes rollouts to differ one by one, and that case covers 61%. Suites whose rollouts all differ one by one send the same reports. It has a test in `tests/known_issues/test_numbers.py`.

**Test:** `test_a_suite_of_small_tasks_does_not_narrow_a_tied_suite`.
