# A proxy's 404 ended a worker and a wait

**Found by** an independent test of workers, run by a model: `workers-proxy-404-ends-worker`.

**How it showed.** nginx answered 404 for 7 s, and the worker exited.

**Cause.** Only 502 and 504 were taken for the proxy's own.

**Fix.** Once a node has answered through it, a 404 that is no node's error document is an outage.

**Test:** `tests/worker/test_surroundings.py`.
