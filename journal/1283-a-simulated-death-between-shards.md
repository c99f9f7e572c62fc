# A simulated rack could die between shards

**Found by** a model's runs of the tests on a loaded machine: `tests/worker/test_stragglers.py` failed about once in 19.

**How it showed.** A run with a dead rack had no extra rollouts.

**Cause.** A timer killed the workers at a fixed time. Under load they could be waiting for a shard then, and lost nothing.

**Fix** (`simulate/stragglers_fleet.py`). The slot kills its worker: at that time if it is in a shard, and otherwise in its next.

**Test:** `tests/worker/test_stragglers.py`, with a death that is due before the first shard.
