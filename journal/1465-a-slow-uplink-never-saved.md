# Behind a full uplink, no batch was saved

**Found by** an independent test of the fixes to the clients and connectors, run by a model: `http4-slow-uplink-never-saves`.

**How it showed.** Batches over plain HTTP got 503 again and again while other uploads queued seconds of data on the sender's line.

**Cause.** [The round trip](1450-a-batch-ahead-of-its-hang-up.md) gave up after the time-out for calls between nodes, and the acknowledgement waited in that queue.

**Fix.** It waits up to 30 s. A caller who hangs up ends the wait sooner.

**Test:** `test_a_caller_whose_acknowledgement_takes_seconds_still_waits` in `tests/reducer/test_presence.py`.
