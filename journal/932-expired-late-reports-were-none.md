# A job whose only reports were late, and had expired, was taken over as empty

**Found by** an independent test of the fixes to storage, run by a model, as a lead.

**Cause.** Only the read of counted reports checked `keep_reports_s`, and a job that counted none skipped it. A replica whose clock was ahead also answered "none".

**Fix.** The read of late reports checks it, at the asker and at each replica. After expiry nothing says whether a job had any, so one that had no report at all gets 410 too.

**Test:** `tests/reducer/test_late_reports.py`.
