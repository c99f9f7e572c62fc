# `verify` checked no interval of an earlier estimator

A known issue of 0.6.0, which a new estimator would have extended to that release's own results.

**Fix:** version 6 only adds to version 5, so `Settings.version` turns the additions off, and `verify` recomputes a result of 0.6 whole. For any earlier
result it also pools the reports with today's estimator, at the look where the job ended, and lists as `outdated` what that does not bear out. Where
the old formulas are gone, an interval that lacks today's estimate is a mismatch. Stored results keep their bytes.

**Left:** for 0.5 and before, an interval that holds today's estimate, and has 0.6 of today's width, passes even if it was altered.

**Test:** `tests/client/test_audit.py`, on nine results that release 0.6.0 made. Over 500 more of its results, on the hard cases, also matched.
