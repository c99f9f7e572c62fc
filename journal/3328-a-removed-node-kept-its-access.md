# A removed node kept an operator's access

Found by an independent test of the listed bugs, run by a model, with `listed-K26-removed-node-keeps-access`.

**How it showed.** After `cluster remove`, that machine's certificate made an admin token and took a backup.

**Cause.** A supervisor let in the hosts of its config as well as the ledger's, since either may be out of date.

**Fix.** It notes in `known.json` each host that a fresh read of the ledger lacks, and refuses it until the ledger lists it again. The ledger's gate and the reducers hang up on such a host. An operator's command moves to the certificate of a node that is not draining, and the shipper uses its own node's.

**What failed.** The first fix checked every open connection again. That also cut off nodes that share a wildcard certificate, while it was being renewed. Only callers that were let in by name are checked now.

**Test.** `tests/security/test_removed_nodes.py`.
