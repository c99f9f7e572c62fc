# Ctrl-C left a reporter's counts wrong

Found by an independent test of the clients, run by a model (`clients-ctrl-c-miscounts`). Later flushes raised at once, without waiting.

**Cause.** A report was queued and counted in separate steps, by its caller.

**Fix.** As in [712](712-signal-handler-deadlock.md): only the sender counts. An interrupted caller also wakes it.

**Test.** `test_ctrl_c_at_any_line_of_a_report_leaves_the_counts_right` in `tests/client/test_every_report_ends.py`.
