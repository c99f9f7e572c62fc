# A queue used up a task's time limit

Found by an independent test of the connectors, run by a model: `harness-inspect-queue-eats-time-limit`.

**How it showed.** With 64 slots and 4 connections, samples spent their `time_limit` waiting, and were scored as they stood. A true 1 was final at 0.19.

**Cause.** A worker lifts Inspect's `max_samples`, which otherwise follows `max_connections`.

**Fix.** If any of its tasks has a `time_limit`, a worker hands back the rollouts beyond Inspect's own limit. Jobs that share connections share that limit. We did not leave it to the evaluation, where a sample that waits cannot be stopped.

**What failed.** An independent test broke the first fix twice. A rollout that waited for its turn earned `score_on_timeout` (`again-tasks-turn-wait-scores-zero`). And a task with no limit took no turns, and filled the connections (`again-tasks-other-job-eats-time-limit`).

A second test starved a job of 4 connections beside one of 25 (`third-tasks-turns-starve-a-job`; `test_a_job_with_few_connections_gets_a_turn_beside_one_with_many`). All now keep to the lowest limit of a job that waits.

**Cost.** Such a task may use fewer of a worker's slots. `max_samples` raises that.

**Test.** `test_no_sample_spends_its_time_limit_waiting_for_a_connection` and `test_a_rollout_that_has_no_turn_is_handed_back_at_once`.
