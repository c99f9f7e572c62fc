# A redo took other workers' ages

**Found** by an independent test of the fixes to the scheduler, run by a model (`again-draws-redo-takes-others-ages`).

**How it showed.** After two waves and a redo of the first one's workers, a true 0.5 came out as 0.72. The fix of entry 3204 caused this.

**Cause.** Every censored draw of a stand-in lost its age.

**Fix.** Only the first does, which is the one whose worker is saved. A redo of a later one's worker leaves that age, which is a known issue.

**Test.** `tests/scheduler/test_redone_losses.py`.
