# Invalidated samples counted again

Found by an independent test of files, run by a model (`files-inspect-invalidated-revived`). 0.5 for 0.

**Cause.** The log before a retry filled what looked like a gap.

**Fix.** An invalidated epoch is never filled.

**Test.** In `tests/formats/test_same_run.py`: `test_an_earlier_log_does_not_fill_in_for_an_invalidated_sample`.
