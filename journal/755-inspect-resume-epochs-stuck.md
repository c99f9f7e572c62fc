# A task with epochs could not be resumed

Found by an independent test of files, run by a model (`files-inspect-resume-epochs-stuck`). After one error, later calls ran
nothing and the job stayed open at 60%.

**Cause.** A failed evaluation's half-run samples were counted, and a counted shard is never wanted.

**Fix.** A failed evaluation sends only whole shards, and `run` redoes short ones first. `ShardFunction` retries a rollout
twice. Cost: a resume reruns all epochs of a short shard. [1607](1607-a-resume-drew-failures-again.md) replaced that redo.

**Test.** In `tests/formats/test_same_run.py`: `test_a_second_run_finishes_a_task_with_epochs`,
`test_a_worker_retries_a_failed_epoch_and_refuses_other_samples`.
