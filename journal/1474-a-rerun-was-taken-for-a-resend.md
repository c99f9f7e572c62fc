# A rerun with the same scores was taken for a resend

**Found by** an independent test of the core, run by a model: `core5-rerun-taken-for-resend`.

**How it showed.** A redone worker's rerun was saved, and a later report with a higher attempt counted.

**Cause.** `_place.c` dropped a repeat without comparing generations, so the cell kept the old one, which ranks last.

**Fix.** It compares them. A closed job's test for a repeat is as it was, since there the counted report wins in any case.

**Test:** `test_a_redone_workers_rerun_with_the_same_scores_is_no_resend` in `tests/reducer/test_redone_workers.py`.
