# A page that ignored the budget

This was found by an independent test of the dashboard, run by a model.

**How it showed.** The page showed no spending, advised rerunning shards that never began, and gave 4 min when the budget had 30 s to go.

**Cause.** Neither the page nor the forecast read `spent`.

**Fix.** The page has the spending, and the command that carries the job on. The forecast ends where the budget does, at the mean cost of the shards so far.

**Tests.** [In a browser](../tests/monitoring/test_dashboard_waits.py), and [of the forecast](../tests/monitoring/test_forecast.py).
