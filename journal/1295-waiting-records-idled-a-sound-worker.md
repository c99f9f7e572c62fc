# Records that waited for a slow machine idled the sound one

**Found by** an independent test of workers, run by a model, before the release: `workers5-replicate-idles-sound-worker`.

**How it showed.** Under `replicate:2`, a slow machine had twice the slots of the sound one. The job took 126 s, and 11 s in 0.7.0.

**Cause.** [1282](1282-replicate-and-slow-outcomes.md) awaits first attempts while shards are undealt, as if that held nothing up. But a worker that gives way is dealt nothing once it has two shards open for each slot.

**Fix** (`scheduler/races.py`). While a worker is refused so, its records wait only as they do once every shard is dealt. The script's job takes 11 s.

**Cost.** Such a worker's copy may replace a slow outcome, as in 0.7.0, though [no longer at once](1563-a-held-up-copy-won-at-once.md). The table in 1282 was not measured again.

**Test:** `tests/scheduler/test_races.py`.
