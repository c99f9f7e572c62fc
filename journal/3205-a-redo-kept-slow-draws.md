# A redo kept only the slow draws

**Found** by an independent test of the scheduler under faults, run by a model (`draws-redo-keeps-only-slow-draws`).

**How it showed.** A redo of all shards after a wave gave 0.25 for a true 0.5.

**Cause.** A redone shard kept its censored draws with their ages, while its finished draws were drawn afresh.

**Fix.** A shard that the team names loses its running draws and its censored ones. If the named shards have far more censored draws than chance explains, those become unknown instead.

**Test.** `tests/scheduler/test_redone_losses.py`.
