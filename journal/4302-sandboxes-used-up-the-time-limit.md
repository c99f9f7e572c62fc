# Sandboxes still used up the time limit

Found by an independent test of the connectors, run by a model: `clients-teardown-scores-zero`, `clients-later-sandboxes-score-zero` and `clients-shard-function-sandbox-scores-zero`. Entry 4150 had covered only a rollout's first sandbox.

**How it showed.** Passes got `score_on_timeout` while their sandbox was removed, or while that of a later epoch was made. A true 1 was final at 0.

**Cause.** Inspect tells of a sample only once its sandbox has gone, and a worker's clock could not stand still.

**Fix.** A task's `cleanup` runs right after its scorers, so the worker is told there. A rollout and its set-up have a clock each, and only one runs.
Together they stay under the scheduler's own limit, which a fresh start for each epoch would not. `ShardFunction` now stops its clock in the same way.

**Tests.** `test_no_epochs_sandbox_is_timed_as_it_is_made_or_removed` and `tests/worker/test_stage_clocks.py`.
