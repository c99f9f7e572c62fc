# A large result stalled other jobs

Found by an independent test of recorded load, run by a model: `record-large-result-stalls-others`.

**How it showed.** Late rollouts of a job with a result of 15 MB held up other teams.

**Cause.** The cache of results evicted it at once, so each call read it again on the event loop.

**Fix.** The latest large result is kept beside the cache, and reports use the specs of entry 3288.

**Test.** `tests/reducer/test_large_specs_and_splits.py`.
