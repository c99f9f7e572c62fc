# A child kept a spool's lock, and froze its parent

Found by an independent test of the clients, run by a model (`clients-fork-keeps-spool-lock`). `flush(5)` had not returned after 20 s.

**Cause.** The client's thread waited for the lock of a file of refused reports, which a child had inherited.

**Fix.** No lock is waited for: a busy file gets a sibling. Locks are released explicitly, and every child closes the files that it inherits
(`client/locks.py`).

**Test.** `test_a_locked_file_of_refused_reports_holds_nothing_up` in `tests/client/test_spool.py`.
