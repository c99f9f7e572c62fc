# A replica that missed a worker's redo dropped the sound rival

**Script:** `core5-missed-redo-counts-redone-worker`. **Found by** an independent test of the core, run by a model.

**How it showed.** One replica missed the redo of a worker, another missed a saved backup of that worker's shard, and the third was paused over the close.
The final result counted the redone worker's 0.0 for the backup's 0.7, in 6 of 6 jobs.

**Cause.** A replica kept only the winner of a shard's rivals, though a redo changes their order. So it confirmed the backup and dropped it.

**Fix.** A replica keeps the reports that lost to another worker's, and ranks them again when it learns of a redo (`protocol/beaten.py`). They go with a job that is
rewritten in the log or given to a recovering replica, as repeated shards, which every release since 0.5.1 merges. No message or vote changed. Late reports already kept every rival.
Replicas of a busy job with a redone worker also ask each other for later decisions every 2 s. `proofs/rivals.pml` is the model. The seeded simulation now
fails if an outdated report counts over a saved one that is not.

**Cost.** Settling 40 rivals of a job of 2,000 shards took 85 µs for 70. Placing reports with no rival took 50 µs for 49. Beaten reports take at most 1.5 times their table's memory, or 1,536 cells.

**Dropped:** counting only votes of one generation. The sound report can be saved before the redo, and be displaced afterwards on a replica that is behind, with no vote in
question.
The limit on their room could still drop a needed one, until [1520](1520-a-full-replica-dropped-a-sound-rival.md).

**Tests.** `tests/protocol/test_beaten.py`, whose six orders all failed before, and the last two in `tests/reducer/test_redone_workers.py`.
