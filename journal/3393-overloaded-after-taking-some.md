# `report_rollouts` took some rows and said that it took none

**Found by** an independent test of the SDK, run by a model, by reading.

**How it showed.** Near the limit, it queued the rows of one size and then raised `Overloaded`.

**Cause.** Room was checked for each size of record.

**Fix.** It is checked for all of them first.

**Test:** `tests/client/test_all_accounted.py`.
