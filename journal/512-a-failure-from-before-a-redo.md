# A failure from before a redo hid the rerun's

Script: `core-failure-from-before-redo`. Found by an independent test of the core, run by a model.

**How it showed.** `failures` named the old worker and error for good.

**Cause.** Failures were ordered by attempt, and a redo cleared none.

**Fix.** A redo drops its shards' failures, and later copies of them. In a job with a task it drops all, since the scheduler then tries every failed
shard again from attempt 0.

**Test.** `tests/reducer/test_generations.py`.
