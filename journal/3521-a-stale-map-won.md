# After `recover`, a spare's old map cost results

**Found** by an independent test of the operator's tools, run by a model: `operator-stale-spare-map-wins`. Three disks were lost, and 6 of 46 results on an intact one gave 404.

**Cause.** The first reducer to reach a new ledger seeds it with its own logged map. A node whose partitions that map did not list deleted them.

**Fix.** [Keeping and salvaging such partitions](3519-a-returning-disk-dropped-last-copies.md) mended only one run of six. In the others, the old map was from before the other reducers' first runs. So their empty disks passed for ones that had never voted, and they voted with no operator. A renewed map no longer vouches for that.

An old map can still win. After `accept-loss`, open jobs in partitions that had moved since are then lost, though a disk had them.

**Test.** `tests/reducer/test_former_holders.py`.
