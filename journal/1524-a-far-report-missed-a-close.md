# A report from far away missed a `close` that came after it

**Found by** an independent test of the core, run by a model: `core5-far-report-misses-close`. See [1479](1479-three-costs-of-the-upgrade.md).

**How it showed.** A plain HTTP report reached its node just before another client's `close`, and was refused as `closed`.

**Cause.** The node makes a round trip to the sender before it passes a report on. The job's replicas knew nothing of it, and waited only 120 ms.

**Fix** (`reducer/coming.py`). Once a request has waited through a tick, its node sends `Coming` to its jobs' replicas at each tick, and once more after the wait.
Their 120 ms then start again, up to the usual 0.8 s. The message changes only when a job is due, so the model is as it was. It waits for format 7.

**Measured.** On three real nodes, senders lost their packets for about 0.13 s, so that the trip took a retransmission. 0.8.0 counted none of 10 such reports, and this counts all 10.

**Cost.** A `close` takes up to 0.8 s while such a sender is waited for. A trip that is longer still misses it, unless the `close` has `expect`.

**Test:** `tests/reducer/test_far_senders.py`.
