# `wanted` skipped redone shards once a goal was met

**Found by** an independent test of clients' records, run by a model, as a lead.

**How it showed.** A held job still met its goal after a small redo. `wanted` said `done`, did not list the void shards, and moved the caller's `generation` past them.

**Cause.** A met goal emptied the list, whatever was in it.

**Fix.** While a shard of the look awaits its rerun, the goal counts as unmet for `wanted`. An answer that leaves out void shards past the look keeps the caller's `generation`.

**Test:** `tests/stopping/test_wanted.py`.
