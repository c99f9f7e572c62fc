# A job never closed when each replica held a losing report

Script: `record-stale-rivals-never-close`. Found by an independent test of recorded requests under faults, run by a model.

**How it showed.** Every shard was saved whole, and no live replica thought the job covered.

**Cause.** See [510](510-a-sound-shard-was-short.md).

**Fix.** The same.

**Test.** `tests/reducer/test_generations.py`.
