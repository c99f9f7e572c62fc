# Named shards swamped the reducers

Found by an independent test of recorded load, run by a model: `record-named-shards-swamp-reducers`.

**How it showed.** With `shard_names`, 200 jobs missed their 3 s by far if a fleet's token or single rollouts reported to them.

**Cause.** The receiving reducer's cache held 16 such specs, so it fetched whole specs for nearly every batch.

**Fix.** Reports use a cache of specs that are cut down to the fields that bear on them.

**Test.** `tests/reducer/test_large_specs_and_splits.py`.
