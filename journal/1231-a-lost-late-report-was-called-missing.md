# `/shards/{n}` called a lost late report missing

**Found by** a review, run by a model, as a suspicion. It repeated in the seeded simulation's reducers.

**Cause.** The call took "lost" and "expired" for "none".

**Fix.** A loss gives 410. After expiry the shard is still explained, and the text says that nobody knows whether a report came later.

**Tests:** `tests/reducer/test_late_proofs.py`.
