# The scheduler's end of the map phase raced a redo

Script: `record-scheduler-end-races-redo`. Found by an independent test of recorded requests under faults, run by a model.

**How it showed.** A redo just after the last shard got 200, and the job closed without the rerun.

**Cause.** See [501](501-a-close-came-back-between-replicas.md).

**Fix.** The scheduler's notes name the generation that it last read.

**Test.** `tests/reducer/test_generations.py`.
