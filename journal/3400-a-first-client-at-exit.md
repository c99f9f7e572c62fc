# A first client could not be made at exit

**Found by** an independent test of the SDK, run by a model, as a lead.

**How it showed.** On Python 3.12.1 it raised `RuntimeError`, and on others its clean-up printed an error.

**Cause.** That Python starts no thread once the main one has ended. The clean-up ran after its module was torn down.

**Fix.** With no thread, each caller runs the event loop itself, and each report waits for its answer. Nothing is cleaned up while the interpreter ends.

**Test:** `tests/client/test_clients_alike.py`.
