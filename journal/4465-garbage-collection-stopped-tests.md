# Collecting garbage stopped tests for half a second

**Found by** a search for what could make tests with short time-outs fail. No failure is known to have come from it.

**Cause.** Once all tests are loaded, a test process has 550,000 objects. A full collection of them takes 0.48 s of CPU time, at a moment that depends on the tests before.
Dozens of tests give a client 0.1 to 0.5 s to send a call. What earlier tests have left can also log as it is collected, into a test that expects an empty log.

**Fix.** Those objects are frozen before the first test, so no collection visits them. A test that reads the log starts with a collection. No time-out changed.
