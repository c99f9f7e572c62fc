# A joining member was killed while it waited for a name

**Found** by an independent test of what the code assumes of etcd, run by a model: `contract-join-waits-for-dead-name`. A node with an empty disk stayed unhealthy while a dead member's name did not resolve.

**Cause.** etcd tries such a name for 30 s, and we ended its start sooner.

**Fix.** It gets that time for each such name, and the log says which.

**Test.** `tests/node/test_stuck_ledger.py`.
