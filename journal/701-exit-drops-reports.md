# Reports made while Python exits vanished

Found by an independent test of the clients, run by a model (`clients-exit-drops-reports`). A report from `atexit`, or from a thread that
outlived a child's target, was never sent.

**Cause.** The only flush was an exit hook, which never runs if it is registered that late.

**Fix.** The hook flushes and leaves the reporter open. Once it may be too late for the hook, each report waits for its answer.

**Test.** `test_a_report_made_while_python_exits_is_sent` in `tests/client/test_every_report_ends.py`.
