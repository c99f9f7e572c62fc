# A trial's ticket counted

Found by an independent test of the guards, run by a model, as a lead with no script.

**How it showed.** It was only read. `/v1/reports` took the ticket of a trial or replay, whose scores must never count.

**Cause.** Only the signature was checked.

**Fix.** Such a report is `not_assigned`.

**Test.** `tests/reducer/test_races_with_reports.py`.
