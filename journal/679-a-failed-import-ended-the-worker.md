# One failed import in a restarted slot ended the worker

**Found by** an independent test of workers, run by a model: `workers-failed-import-ends-worker`.

**How it showed.** The worker exited with its other running shards.

**Cause.** Every start of a slot was treated as the first.

**Fix.** A later one is tried again, at waits of up to 30 s.

**Test:** `tests/worker/test_agent.py`.
