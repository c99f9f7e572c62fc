# The dashboard chose its jobs by rules of its own

**Found by** an independent test of the dashboard, run by a model, in a browser.

**How it showed.** An incomplete job went unmentioned, and a job that had been redone still led and still asked for a redo.

**Cause.** The page listed final jobs, and knew nothing of `from_job`.

**Fix.** `choosing.left_out` decides for the command and, through the list's `unranked`, for the page, which names each job that it leaves out.

**Test:** `tests/monitoring/test_dashboard_winners.py`.
