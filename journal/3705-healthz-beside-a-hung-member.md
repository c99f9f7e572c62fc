# `/healthz` said too much

**Found** by an independent test of changes of nodes, run by a model: `nodes-hung-member-passes-for-healthy`. After [3525](3525-hung-member-passed-for-healthy.md), a node still answered 200 for 25 s beside a hung etcd.

**Cause.** Once a member had served, nothing gave a reason to wait again. It also counted as serving half a second before its witness began, and a restart in that time was taken for a reboot.

**Fix.** Two polls in a row with no answer, or with no leader, fail `/healthz`. A member is healthy only once its witness has begun. A child that cannot be started is logged and tried again, where it ended its node.

**Tests.** `tests/node/test_stuck_ledger.py`.
