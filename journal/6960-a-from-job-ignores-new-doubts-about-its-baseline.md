# A `from_job` ignores new doubts about its baseline

**Found by** an independent test of [6663](6663-a-resumed-job-takes-a-namesake-for-its-baseline.md), run by a model. The script is `from-job-ignores-doubts-about-baseline`. It is not fixed.

**How it showed.** A job with a goal was cancelled, 60 broken workers of its baseline were banned, and the job was carried on. It called an equal model `better`, by 0.003 to 0.071. A fresh job gave no verdict, with -0.019 to 0.064.

**The cause.** `Jobs._proposal` now takes `with_baseline_of` first, so it never reaches `_with_baseline`, which adds the workers that are doubted, convicted or banned now.

**A possible fix.** Read the baseline anew if it is still the same job, and keep the old reading only if it is not.

**The test** is `test_a_from_job_allows_for_a_worker_of_its_baseline_that_was_banned_since` in `tests/known_issues/test_restores_and_baselines.py`.

0.16 did not have it.
