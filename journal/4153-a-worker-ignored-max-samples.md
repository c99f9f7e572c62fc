# A worker ignored `max_samples`

Found by an independent test of the connectors, run by a model: `clients-task-max-samples-ignored`.

**How it showed.** A task with room for two samples got 32, which spent their `time_limit` waiting.

**Cause.** A worker took turns only under a `time_limit`, and never read the task's own `max_samples`.

**Fix.** It takes turns whenever the task or the function's keywords set that.

**Test.** `test_no_sample_spends_its_time_limit_waiting_for_a_connection`.
