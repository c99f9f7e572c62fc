# Small redos dropped slow draws

**Found** by an independent test of the fixes to the scheduler, run by a model (`again-draws-small-redos-drop-slow-draws`).

**How it showed.** A wave's shards were redone one call each, and a true 0.48 came out as 0.66 to 0.84. The fix of entry 3205 caused this.

**Cause.** Each small redo passed the test for a blind choice of shards, and a new host took every redo for blind.

**Fix.** There is no such test now. Only a redo that spares no report drops censored draws. Any other keeps them as unknown, in its decision, so a later host reads them. A blind redo of half a job therefore has a wider interval than it needs.

**Test.** `tests/scheduler/test_redone_losses.py`.
