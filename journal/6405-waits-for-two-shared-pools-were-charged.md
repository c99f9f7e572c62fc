# Waits for two kinds of shared pool counted toward the time limit

**Found by** an independent test of the runner, run by a model: `runner-wait-for-shared-pool-times-out` and `runner-inspect-subprocess-queue-times-out`.

**How it showed.** Rollouts that all pass got `score_on_timeout`, and a true 1.0 came out as 0.35 and 0.61.

**Cause.** The worker watched only the executors of `concurrent.futures`. Inspect runs as many commands at once as there are cores, whatever `--concurrency` is.

**Fix.** A `multiprocessing.Pool` works in order, so a rollout waits while other rollouts' earlier calls fill its processes. `max_subprocesses` is unlimited by default, as `max_sandboxes` is.

**Test:** `tests/worker/parts/test_waits.py`, and `test_an_epoch_has_its_own_exit_output_costs_and_commands` in `tests/harnesses/test_inspect_blame.py`.
