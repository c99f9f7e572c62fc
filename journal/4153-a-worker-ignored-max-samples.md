# A worker ignored `max_samples`

Found by an independent test of the connectors, run by a model: `clients-task-max-samples-ignored`.

**How it showed.** A task with room for two samples got 32, which spent their `time_limit` waiting.

**Cause.** A worker took turns only under a `time_limit`, and never read the task's own `max_samples`.

**Fix.** A rollout waits up to 2 s for one of its task's places, as part of its set-up, and is then handed back.

**What failed.** Using the turns of entry 3856, which all tasks of one model share. An independent test found that one task's `max_samples` then held up another (`again-tasks-one-tasks-max-samples-holds-another`; `test_one_tasks_max_samples_holds_up_no_other_task`).

**Test.** `test_no_sample_spends_its_time_limit_waiting_for_a_connection`.
