# A redo of running shards reran them unlisted

**Found** by an independent test of the fixes to the scheduler, run by a model (`again-draws-redo-of-running-shards-unlisted`).

**How it showed.** A team redid the shards that were still missing, and a true 0.455 came out as 0.66 to 0.75.

**Cause.** Their running draws, which were the slow ones, were void with no loss.

**Fix.** They are `retried`, unless the redo spares no report.

**Test.** `tests/scheduler/test_redone_losses.py`.
