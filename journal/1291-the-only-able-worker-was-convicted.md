# The only worker that could run the hard shards was convicted

**Found by** an independent test of workers, run by a model: `workers3-only-sound-worker-convicted`.

**How it showed.** A fifth of the shards were hard, and raised on seven workers of eight. The eighth was convicted of low scores, though all were right.

**Cause.** A shard that was given up dropped out of its block. So the others were judged on easier shards than they had drawn.

**Fix** (`scheduler/reputation.py`). A bet wins the least of three readings: without those shards, with them lowest, and with them highest. A block that lost none is scored as before, and no bet wins more than it did.

**Cost.** Where many shards are given up, a conviction takes longer. That was not measured.

**Test:** `tests/scheduler/test_own_scores.py`.
