# Checks that had been loosened after a failure

**Found by** a review of the history, run by a model. This is row K43 of the known bugs.

| Check | Now |
|---|---|
| A redo of workers could also void any shard with rivals (`50b734f`) | Restored, and stricter: it voids only what it names, unless an older release ran. [508](508-a-redo-voided-others-reports.md) has the fix |
| The reader of a lone disk asked 20 times for a whole page (`0c856fb`) | Restored to one try |
| Any move switches off the seeded check that one lost disk needs no operator (`69d5d92`) | Restored, with the fix in [934](934-a-slot-that-changed-hands-twice.md) |
| Checkpoints cost no time in the seeded simulation (`0c837d9`) | It stands: an independent check in [81](81-changed-tests.md) found the old harness wrong |
| The rollback trial was deleted (`2537ece`) | No release allows what it did. `test_release_0_5.py` and `test_rolling.py` roll a node back under load |
| The tables "Looser, and left so" in [81](81-changed-tests.md) | Restored where they apply. Four rows fail, and are known issues: see [1190](1190-changed-tests-of-0-7.md) |
