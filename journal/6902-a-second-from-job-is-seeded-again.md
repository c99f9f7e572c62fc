# A second `from_job` is seeded again

Found by an independent test of [the fix in 6201](6201-a-from-job-forgot-that-a-job-was-not-seeded.md), run by a model. It is open. The script is `frows-second-from-job-is-seeded-again`.

**How it showed.** A team passed `seeded=True` to each job of a chain. The first proved not to be, and the second was not. The third was `seeded` again. No wrong estimate was shown.

**The cause.** `as_proved` looks for a withdrawal among the earlier job's rows, and the second job inherits none.

**The test** is in `tests/known_issues/test_seeded_chains.py`.
