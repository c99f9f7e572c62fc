# A probation ran under a limit of 0

An independent test of a record under faults, run by a model, found it (`history-probation-runs-under-zero-limit`).

**Cause.** A probation could always run one draw, so that a full limit did not keep a mended worker out.

**Fix.** The leader now knows a limit's size, so it tells a shut limit from a full one. A probation can still pass a full limit by one, and has a `max_running` of its own. That needs one gate for all starts.

**Test.** `test_a_probation_starts_nothing_under_a_limit_of_zero`.
