# A client that had submitted gave up after 0.6 s of outage

**Found by** an independent test of the SDK, run by a model: `sdk5-submit-aside-never-reached`.

**How it showed.** A program opened its reporter, submitted, and called `close` during a restart. That raised at once, and did not wait for its `timeout`.

**Cause.** Only a client that has never reached a node gives up early. The submit had gone on the [second connection](1343-a-submit-behind-an-upload-or-a-proxy.md), whose contact did not count for the first.

**Fix.** It counts for both.

**Test:** `test_a_client_that_has_only_submitted_beside_a_reporter_waits_through_an_outage` in `tests/client/test_failover.py`.
