# No reason for an unmet need

This was found by an independent test of the dashboard, run by a model.

**How it showed.** After its deadline, a shard that needed a missing `gpu` was explained by "No failure was recorded".

**Cause.** Only the scheduler knew the reason, and it forgets a closed job.

**Fix.** The explanation names the shard's needs, from the spec. That needs no new record, and also serves stored jobs. It cannot say whether such a worker was ever live.

**Tests.** [In a browser](../tests/monitoring/test_dashboard_waits.py).
