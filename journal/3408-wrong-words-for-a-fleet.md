# The dashboard miscounted workers, and called a running job queued

**Found by** an independent test of the dashboard, run by a model, in a browser.

**How it showed.** Six workers of two tasks were 11, and a job was queued while its coverage rose.

**Cause.** The fleet has an entry for each worker and task. A job was queued if any other's shards would be dealt before its last.

**Fix.** Workers are counted by name and team. A job is queued only while none of its shards runs, or it gets under a tenth of its team's pace.

**Test:** `tests/monitoring/test_dashboard_winners.py` and `tests/monitoring/test_forecast.py`.
