# A proposer that had missed an `expect` closed early

**Found by** a model's reading of the fingerprints, which omit `expect`.

**How it showed.** Two replicas had a `close` with `expect`, and the third only another `close`. That one proposed, and the job closed without waiting for the expected shard.

**Cause.** The promises did bring the `expect`. But a round that began because the map had ended closed the job whatever they said.

**Fix** (`protocol/rounds.py`). It lifts its seal while expected shards are lacking and their 2 s have not passed. Fingerprints are as they were: they come too late to be relied on.

**Cost.** That replica counts the 2 s from when it hears of the `expect`.

**Test:** `tests/protocol/test_missed_expect.py`, whose eight cases failed before.
