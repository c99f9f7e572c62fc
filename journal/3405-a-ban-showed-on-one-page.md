# A ban showed on only one page

**Found by** an independent test of the dashboard, run by a model, in a browser.

**How it showed.** For a job with no task, the list and the pages that rank and compare gave no warning.

**Cause.** Only a job's reports show such a worker, and only its own page read them.

**Fix.** While any worker is banned, those pages read their jobs' reports too, one at a time and once for each sign-in.

**Test:** `tests/monitoring/test_dashboard_winners.py`.
