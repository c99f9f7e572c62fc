# The wanted slots followed the size of the pool

Three independent tests, run by a model, found it (`field-wanted-gauge-never-grows-under-rate`, `admin-rate-limit-stops-autoscaling`, `sweep-wanted-gauge-strands-limited-job`). An autoscaler never grew a pool under a rate, and never started one under a limit that others used.

**Cause.** `wanted` was capped by what the limit's keeper had lent, and a keeper lends only what the present workers can use.

**Fix.** The keeper sends the limit's size. Each pool wants its work up to that size, and under a rate, up to the rate times the mean length. That mean is the time run so far over the draws that have ended.

**Tests.** `test_jobs_want_the_slots_that_their_limit_allows_however_small_the_pool` and the next in `tests/scheduler/test_rates.py`.
