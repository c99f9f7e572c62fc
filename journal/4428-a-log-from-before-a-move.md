# `recover` could not start from a log from before a seat moved

Found by an independent test of the operator's tools, run by a model: `ops-log-from-before-move-blocks-recover`.

**How it showed.** Two members lost their disks, and the third came back on a copy from before a seat had moved. The empty members' etcd ended again and again.

**Cause.** An etcd with no log must list exactly its peer's members. It tried today's, and [those with the fenced one](4103-catching-up-from-one-member.md), but never left out the one that had taken that seat.

**Fix.** It also tries the lists in which the fenced members stand for as many others. Whether it may start is decided as before. The ledger then goes on with the seats of the old log.

**Not covered.** A log from before the ledger grew, or one with a member whose node has since been removed. Neither was run.

**Test.** `tests/node/test_stuck_ledger.py`.
