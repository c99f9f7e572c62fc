# Expired reports stayed in the log

Found by an independent test of the replicas, run by a model: `replicas-expired-reports-stay-in-log`.

**How it showed.** On a quiet cluster, expired `uri`s stayed on every disk.

**Cause.** The log moved on only by size.

**Fix.** It is also renewed four times in each `keep_reports_s`, and at most every 20 s.

**Test.** `tests/reducer/test_nothing_lingers.py`.
