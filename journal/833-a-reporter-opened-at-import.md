# A reporter opened at import lost its reports in spawned workers

**Script:** `clients-module-reporter-in-spawned-pool`. **Found by** an independent test of the fixes in [700](700-pool-drops-reports.md) and 701, run by a model.

**Cause.** Such a child imports the main module before it knows that it is daemonic, so it got no last flush. A fork server's child then also dropped its exit hook.

**Fix.** A child that is still importing gets the flush, and the hook is set again once the child has started.

**Test:** `test_a_reporter_that_is_opened_at_import` in `tests/client/test_pools.py`.
