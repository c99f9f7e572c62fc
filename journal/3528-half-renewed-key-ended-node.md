# A certificate without its key could end a node

**Found** by an independent test of what the code assumes of TLS, run by a model: `contract-half-renewed-key-ends-node`. An exit of etcd then ended the reducers too.

**Cause.** Each new link loaded the files on disk, and not the last that worked.

**Fix.** A process keeps its last good context of each kind, and new links share it.

**Test.** `tests/node/test_stuck_ledger.py`.
