# A hung ledger member stayed hung

**Found** by an independent test of changes of nodes, run by a model: `nodes-hung-member-passes-for-healthy`. Another node's reboot then stopped the ledger for good.

**Cause.** A member that gave no status was taken to be slow, however long that lasted.

**Fix.** After 25 unanswered polls in a row, it is killed and starts again. Until then `/healthz` still answers 200.

**Test.** `tests/node/test_stuck_ledger.py`.
