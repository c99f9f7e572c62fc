# Orphans kept an `AsyncReporter`'s spool locked

Found by an independent test of the clients, run by a model (`clients-async-fork-keeps-spool`). Nobody sent a killed worker's reports while
its pool's children lived.

**Cause.** Only blocking reporters closed their files in a child.

**Fix.** As in [709](709-fork-keeps-spool-lock.md): the locks do it themselves.

**Test.** `test_an_orphan_keeps_no_lock_of_an_async_reporter` in `tests/client/test_spool.py`.
