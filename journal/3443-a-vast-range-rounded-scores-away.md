# A vast range rounded the scores away

**Found.** Script `figures-vast-range-ruins-correction`, from an independent test of the figures, run by a model.

**How it showed.** With a range of 0 to 2**63 and preemptions, the estimate was ten times too high.

**Cause.** The correction for age took offsets from the middle of the range.

**Fix.** Offsets are from the job's median. The correction does not depend on the centre, so the limits and the bound stay about the middle.

**Test.** `tests/pooling/test_replaced_workers.py`.
