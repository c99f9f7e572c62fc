# The confirmed close missed a reporter

Found by an independent test of the replicas, run by a model: `replicas-confirmed-close-misses-reporter`.

**How it showed.** A report that was given to a connected SDK before `close` was listed as missing.

**Cause.** An SDK could be asked only once it had sent a report on a connection, or had opened that with a reporter in hand. An idle one whose connection ended could not be asked at all.

**Fix.** Every stream begins by saying that it answers checks. Announcing when a reporter opens would not do, since that message can be as late as the report. An SDK with a reporter connects again at once. A node that closes an idle stream to make room says so first, so that the client stays away, and keeps the full wait.

**Cost.** Clients with no reporter are asked too, and their leaving keeps the full wait of 120 ms for 0.5 s. That was not measured.

**Test.** Two in `tests/client/test_checks.py`, on clients that can be asked.
