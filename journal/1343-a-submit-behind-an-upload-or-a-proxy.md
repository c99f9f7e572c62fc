# A timed-out submit stayed on its way behind an upload or a proxy

**Found by** reading, in the work on [1205](1205-a-submit-still-on-its-way.md). The tests show the open connection on stand-ins. No job was seen to appear on a cluster.

**Cause.** A connection with an upload is not hung up on, and plain HTTP counted every submit as delivered. So either could make the job after another client's repeat got 429.

**Fix.** A client with a reporter submits on its second connection, as it does for `ban`. Plain HTTP always hangs up. A repeat looks for stranded submits on both connections.

**Cost.** One more connection for a client that has a reporter and submits.

**Tests:** the three on submits beside an upload, from before a reporter and behind a proxy, in `tests/client/test_failover.py`.
