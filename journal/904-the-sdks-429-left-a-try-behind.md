# A job appeared after the SDK raised `Overloaded`

**Script:** `record2-refused-job-after-one-pause`. **Found by** an independent test of recorded requests under faults, run by a model.

**How it showed.** A submit went to a paused node, was moved, and got 429 until its time-out. The node resumed, and made the job.

**Cause.** The first try stayed on an open connection, and was stamped when it was read. The SDK also raised an earlier 429 when its last try had no answer.

**Fix.** A node drops a submit whose connection has closed ([902](902-a-request-whose-caller-has-gone.md)). On a 429, the SDK closes the links on which that submit is unanswered, and
asks once more, so the 429 that it raises is later than any stamp. With a try in flight at the time-out, it raises `Unavailable`.

**Dropped:** fencing by nonce, since the repeat after `Retry-After` has the same one.

**Test.** `tests/client/test_failover.py`.
