# Small faults of the dashboard

This was found by an independent test of the dashboard, run by a model.

**How it showed.** The queue gave no reasons, and vanished with its scheduler. Banned workers read as gone when nobody could tell. Coverage read 2.5% above 0 shards. Partial shards were also listed as short. A wrong token got advice about a header, and `model = m3` matched nothing with no hint. A comparison did not name its metric.

**Cause.** Each was a case that the page did not word.

**Fix.** Each now has its words. The queue asks for the reasons of the first ten jobs that run nothing.

**Tests.** [Of the fleet](../tests/monitoring/test_dashboard_load.py), and [of jobs](../tests/monitoring/test_dashboard_waits.py).
