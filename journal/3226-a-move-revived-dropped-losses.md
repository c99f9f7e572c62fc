# A new host revived dropped losses

**Found** by an independent test of the fixes to the scheduler, run by a model (`again-draws-move-revives-redone-losses`).

**How it showed.** After a redo of workers, a redo of all shards and a restart, a true 0.48 came out as 0.24.

**Cause.** A first load read the losses of every earlier redo.

**Fix.** It applies each later redo of a shard to them.

**Test.** `tests/scheduler/test_redone_losses.py`.
