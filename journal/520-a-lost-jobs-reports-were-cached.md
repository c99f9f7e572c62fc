# A lost job's reports were served for its second run

Script: `record-reports-cached-across-loss`. Found by an independent test of recorded requests under faults, run by a model.

**How it showed.** After `accept-loss`, `/reports` disagreed with the result.

**Cause.** Large answers were cached by the job's id.

**Fix.** The key has the result's time and digest too.

**Test.** `tests/reducer/test_refused_for_good.py`.
