# A parent raised "refused" for reports that its children saved

**Script:** `record-parent-refuses-waiting-reports`. **Found by** an independent test of the fix in [700](700-pool-drops-reports.md), which caused it, run by a model.

**Cause.** The parent's copy of a child's report waited for its job only for the default time, and not for the child's `wait_for_job_s`.

**Fix.** A child's news carries that time, and the parent waits for the longest. **Test:** the last in `tests/client/test_pools.py`.
