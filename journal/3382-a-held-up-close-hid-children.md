# A held-up `close` hid children's reports

**Found by** an independent test of the SDK, run by a model: `sdk-held-up-close-hides-children`.

**How it showed.** With the client's thread in a slow callback, `close` returned with 1 of 20 reports saved.

**Cause.** The calling thread then looked only at its own process's reports.

**Fix.** It also reads the children's logs, and sees failures, which no longer reach their queue through the event loop. A flush that cannot read a child's log raises too.

**Not chosen.** Always raising. A signal's handler that holds up the thread must still be able to flush a reporter that has nothing unsent.

**Test:** `tests/client/test_all_accounted.py`.
