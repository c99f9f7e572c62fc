# The shards `1_10` and `11_0` were one

**Found by** an independent test of the clients and connectors, run by a model: `sdk7-shard-names-with-underscore-merge`.

**How it showed.** Names made of digits and underscores were read as numbers, and merged.

**Cause.** Python's `float` skips underscores.

**Fix.** A cell with an underscore is no number.

**Test:** `tests/formats/test_tasks_of_a_shard.py`.
