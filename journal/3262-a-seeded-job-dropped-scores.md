# A seeded job dropped scores

Found by an independent test of the SDK, run by a model: `sdk-seeded-job-drops-rollouts`.

**How it showed.** Whole reports to a `seeded` job were saved, and their rollouts' scores, lengths and `uri`s were gone.

**Cause.** To drop `lost`, `_for_job` built a new provenance from the workers alone.

**Fix.** It replaces only `lost`.

**Test.** `tests/promises/test_nothing_dropped.py`.
