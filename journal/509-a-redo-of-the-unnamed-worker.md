# A redo of the unnamed worker voided nothing

Script: `record-redo-unnamed-worker`. Found by an independent test of recorded requests under faults, run by a model.

**How it showed.** It answered 200, and the reruns lost to the old reports.

**Cause.** It hashed the empty name, though such rows have the key 0.

**Fix.** It uses 0.

**Test.** `tests/reducer/test_generations.py`.
