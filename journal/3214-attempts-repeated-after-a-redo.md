# Attempts' numbers repeated after a redo

**Found** by an independent test of the scheduler under faults, run by a model (`draws-attempt-repeats-after-redo`).

**How it showed.** A rollout ran twice with one `attempt`, so its sandbox's name repeated.

**Cause.** A redone shard's numbers began at the job's generation.

**Fix.** They begin at 1,000 times that, on any host.

**Test.** `tests/scheduler/test_redone_losses.py`.
