# Rollouts were dropped for their worker or attempt

Found by an independent test of files, run by a model (`files-worker-column-drops-rollouts`). With a `worker` column, 1.0 for
0.25. An `attempt` column beside `epoch` did the same.

**Cause.** Each worker's or attempt's rows became a report, and one report a shard was kept.

**Fix.** Rows are rivals only if they have one rollout id. With no such ids, a task's rows from several workers are its
rollouts, and a second attempt, list or batch with other scores is refused until `--repeats` says what it is.

**Test.** In `tests/formats/test_rivals.py`: `test_rollouts_that_were_dealt_to_several_workers_all_count`,
`test_epochs_of_different_attempts_all_count`.
