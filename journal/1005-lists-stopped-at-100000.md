# `refused` and `late` stopped at 100,000 reports

**Found by** a model's review of the known limits. [728](728-spool-synced-late.md) mended `unsent`.

**Cause.** A limit on memory. With no spool, a caller could not tell which other reports to send again.

**Fix.** Both are whole. A refused report stays in memory until the next `flush`, and a late one as long as its reporter.

**Test:** `test_every_refused_and_late_report_is_listed` in `tests/client/test_every_report_ends.py`.
