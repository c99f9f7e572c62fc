# A redone Inspect worker leaves lost draws

This was found by an independent test of the clients and connectors, run by a model. It is not fixed, and has [a test](../tests/known_issues/test_live_inspect_runs.py) that is expected to fail.

**How it showed.** A held job of 100 samples ran to its end under `clippool.inspect.run`. Its worker was redone, and it ran again. The result had 100 lost draws and the interval 0 to 1. After a redo of the same shards by number, it had none and 0.40 to 0.60.

**Cause.** By reading, `Saver._post_pending` posts each start with no worker. The redo makes the score void and leaves the start, which lists itself as lost.
