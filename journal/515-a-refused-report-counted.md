# A refused report counted

Script: `record-refused-report-counts`. Found by an independent test of recorded requests under faults, run by a model.

**How it showed.** A report was refused as `unknown_job`, or for a generation that was ahead. A paused replica read its frame after the job was accepted or redone, and saved it.

**Cause.** Those refusals hold only until the next decision, and a frame did not say when it was sent.

**Fix.** `protocol/fences.py`: news of a decision carries the time of the latest frame that its acceptors refused, and frames no later than that are turned away.
Waiting for every replica before refusing was rejected, since one node's absence would make each such refusal a 503.

**Test.** `tests/reducer/test_refused_for_good.py`.

Frames that are held across a recovery are in [901](901-a-frame-held-across-a-recovery.md).
