# A `from_job` ignores new doubts about its baseline

**Found by** an independent test of [6663](6663-a-resumed-job-takes-a-namesake-for-its-baseline.md), run by a model. The script is `from-job-ignores-doubts-about-baseline`.

**How it showed.** A job with a goal was cancelled, 60 broken workers of its baseline were banned, and the job was carried on. It called an equal model `better`, by 0.003 to 0.071. A fresh job gave no verdict, with -0.019 to 0.064.

**The cause.** `Jobs._proposal` now takes `with_baseline_of` first, so it never reaches `_with_baseline`, which adds the workers that are doubted, convicted or banned now.

**The fix.** The baseline is read anew. The earlier reading stands only if that job is gone, or if its id now gives other scores.

**The test** is `test_a_from_job_allows_for_a_worker_of_its_baseline_that_was_banned_since` in `tests/backup/test_resumed_jobs.py`.

0.16 did not have it.
