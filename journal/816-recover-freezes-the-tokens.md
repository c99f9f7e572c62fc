# After `recover`, a reducer that kept running never read the ledger again

**Script:** `operator-recover-freezes-tokens`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The ledger was started from an older log. A node that had kept running took a revoked token 30 s later, and refused new ones.

**Cause.** A scan takes no answer from before the last revision that its store has seen, and the ledger's revision had fallen.

**Fix.** When members are behind for a whole scan, the store does a read through the consensus log, which gives the true revision. Meanwhile the node has
the tokens [from its peers](807-revoked-token-on-a-cut-node.md).

**Test:** the first in `tests/node/test_ledger_changes.py`.
