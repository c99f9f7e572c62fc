# An `AsyncClient` left its children's reports unsent

**Found by** an independent test of the SDK, run by a model: `sdk-async-parent-leaves-children`.

**How it showed.** After a brief outage, `wanted` waited until the deadline for reports that lay in the spool.

**Cause.** Only the blocking client watched, waited for and answered for children.

**Fix.** `AsyncClient` does all three, and the blocking client gets them by wrapping it. So it now starts the client's thread too.

**Test:** `tests/client/test_clients_alike.py`.
