# A queue used up a task's time limit

Found by an independent test of the connectors, run by a model: `harness-inspect-queue-eats-time-limit`.

**How it showed.** With 64 slots and 4 connections, samples spent their `time_limit` waiting, and were scored as they stood. A true 1 was final at 0.19.

**Cause.** A worker lifts Inspect's `max_samples`, which otherwise follows `max_connections`.

**Fix.** A task with a `time_limit` takes turns by Inspect's own limiter, before a sample's clock starts. Jobs that share connections share it. We did not leave that to the evaluation, where a sample that waits cannot be stopped.

**Cost.** Such a task may use fewer of a worker's slots. `max_samples` raises that.

**Test.** `test_no_sample_spends_its_time_limit_waiting_for_a_connection`.
