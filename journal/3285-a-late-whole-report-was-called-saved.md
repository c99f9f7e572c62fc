# A late whole report was called saved

Found by an independent test of the clients, run by a model, as a lead with no script.

**How it showed.** For a shard that a closed job had counted by single rollouts, it was neither late nor conflicting.

**Cause.** It was compared only with whole reports.

**Fix.** It conflicts if it differs from the folded rollouts. A `from_job` takes it if the shard was partial. We first refused it as `closed` in that case, and the check of a record objected: `closed` means that the result lacks the shard.

**Test.** `tests/promises/test_nothing_dropped.py`.
