# Tasks of one shard were taken for one rollout

Found by an independent test of files, run by a model (`files-shard-by-with-epoch`). `--shard-by passage` with `epoch` was
refused, or kept a third of the rows.

**Cause.** A rollout was known by shard and epoch.

**Fix.** Its task is part of its key. An `id` that is new in each row is not, as it would hide reruns.

**Test.** In `tests/formats/test_rivals.py`: `test_each_task_of_a_shard_counts_its_own_epochs`.
