# Children's failures left the spool

**Found by** an independent test of the SDK, run by a model: `sdk-pool-failures-leave-spool`.

**How it showed.** A pool's failures in an outage were deleted when the parent's `close` timed out.

**Cause.** The parent kept an ended child's log only for its reports.

**Fix.** A log stays until all of it is settled. A parent also raises its children's refused failures, sends those of a child that stands still, and sends no child's report before an ended child's failures of that job.

**Test:** `tests/client/test_all_accounted.py`.
