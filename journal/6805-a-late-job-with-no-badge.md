# A late job with no badge

This was found by an independent test of the dashboard, run by a model.

**How it showed.** The list had no badge for a late job with no whole shard, or for any job under a filter.

**Cause.** The page peeked only to find suspects: at jobs with coverage, and only with no filter. A job that waited for something also hid its outlook.

**Fix.** It peeks at each running job that it lists, within the same ration of time.

**Tests.** [In a browser](../tests/monitoring/test_dashboard_waits.py).
