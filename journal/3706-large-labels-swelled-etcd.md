# Large labels swelled etcd, and many labels still jammed it

**Found** by independent tests of the guards and of what the code assumes of etcd, run by a model: `contract-large-labels-swell-etcd` and `guards-many-labels-jam-ledger`.
The first took etcd to 1,479 MiB. The second still failed 792 of 800 calls on a busy machine, after [3526](3526-amendments-jammed-the-ledger.md).

**Causes.** An amendment stored all of its job's labels. etcd keeps up to 15,000 entries in memory, whatever their size, which also holds for fleets' records. And each amendment took three turns of the ledger's log, one after another.

**Fix.** From format 12, labels of over 4 KiB are stored as their differences from the spec. The leader follows large entries with empty ones, so that they average 4 KiB. A scan asks for fewer keys after a page has not come in time.
A process sends up to 200 waiting amendments in one transaction.

A ledger whose old revisions had passed its quota also stayed read-only, since etcd never shrinks its file. Each member now has it rewritten.

**Tests.** `tests/ledger/test_amendments.py`, `tests/node/test_ledger_limits.py` and `tests/node/test_stuck_ledger.py`.
