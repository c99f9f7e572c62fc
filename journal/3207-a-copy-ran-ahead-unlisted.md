# A copy ran ahead unlisted

**Found** by an independent test of the scheduler under faults, run by a model (`draws-copy-runs-ahead-unlisted`).

**How it showed.** After a cancel under `replicate:2`, an eighth of the lost first draws were not listed.

**Cause.** A copy's score that waited for the first draw passed for saved, so the copy began its next rollout.

**Fix.** The saved grants of entry 3206.

**Test.** `tests/scheduler/test_grants.py`.
