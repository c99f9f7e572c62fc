# A late whole report was called saved

Found by an independent test of the clients, run by a model, as a lead with no script.

**How it showed.** For a shard that a closed job had counted by single rollouts, it was neither late nor conflicting.

**Cause.** It was compared only with whole reports.

**Fix.** It is refused as `closed`, and kept, if the shard was partial. Otherwise it conflicts if it differs from the folded rollouts.

**Test.** `tests/promises/test_nothing_dropped.py`.
