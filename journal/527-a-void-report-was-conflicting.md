# A report was both `void` and `conflicting`

Script: `record-void-report-conflicting`. Found by an independent test of recorded requests under faults, run by a model.

**How it showed.** Just after a node's return, a receipt listed a refused report as conflicting.

**Cause.** One replica's word made a row conflicting, and that replica had missed the redo.

**Fix.** Refused rows are taken off that list.

**Test.** `tests/reducer/test_refused_for_good.py`.
