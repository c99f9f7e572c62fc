# A backlog took quadratic time

**Found by** an independent test of the SDK, run by a model: `sdk-pool-backlog-stalls-parent`.

**How it showed.** A parent stalled on the 40,000 rollouts that its pool had left. In `sdk-waiting-job-stalls-reports`, `report` blocked for seconds while another job's reports waited.

**Cause.** Settling a record that was not the oldest searched and copied the whole backlog. A parent also applied each entry twice, and copied the backlog at each look.

**Fix.** `Backlog` counts records by value once one is settled out of order. A parent applies an entry once, and reads only its next batch. In the scripts, `close` now takes 1 s, and the slowest `report` 0.18 s.

**Test:** `tests/client/test_all_accounted.py`.
