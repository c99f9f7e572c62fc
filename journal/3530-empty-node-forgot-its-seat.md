# An empty node forgot a seat that had moved to it

**Found** by an independent test of changes of nodes, run by a model: `nodes-empty-node-forgets-moved-seat`. A ledger of two stayed down with every node running.

**Cause.** Such a node could learn of its seat only from the ledger that waited for it.

**Fix.** While it has no data, it asks the members' supervisors every 5 s.

**Test.** `tests/node/test_stuck_ledger.py`.
