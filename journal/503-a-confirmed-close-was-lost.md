# A confirmed `close` was lost

Script: `record-close-lost-on-stale-replica`. Found by an independent test of recorded requests under faults, run by a model.

**How it showed.** One of its two votes came from a replica that had missed a redo. The other replica died, and the job stayed open.

**Cause.** See [501](501-a-close-came-back-between-replicas.md).

**Fix.** The same.

**Test.** `tests/reducer/test_generations.py`.
