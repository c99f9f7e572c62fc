# A million workers' names were handled in one turn of the event loop

**Found by** an independent test of limits, run by a model: `bounds5-worker-per-shard`. 0.7.0 has it too.

**How it showed.** A job had 1,000,000 shards, each from its own worker with a name of 128 characters. Small jobs got 503 while its reports came, and when it closed as a node restarted.

**Cause.** Pruning copied every name that stayed, on all replicas at once. A snapshot looked up all its names in its last step.

**Fix** (`protocol/names.py`, `protocol/tables.py`). Pruning deletes the names that go, if those are fewer. A snapshot names 20,000 workers a step.
In two runs on a loaded machine, no small job failed while the reports came, and the slowest took 0.3 s.

**Left open then.** At the close, one run had a 503 and a small job of 3.5 s, and the other no error and 0.7 s. A third had no error and 1.9 s. Stack samples show all names packed, sent and unpacked in one call,
in `storage/encoding.py` and `protocol/parcels.py`. [1583](1583-all-names-went-with-the-first-slice.md) mends that.

**Test:** `tests/reducer/test_no_long_stalls.py`.
