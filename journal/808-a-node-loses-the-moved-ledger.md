# A node that missed a move of the ledger never found it again

**Script:** `operator-node-loses-moved-ledger`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After its cut had healed, n3 answered 503 at `/healthz` for good, took revoked tokens and refused new ones.

**Cause.** A reducer learned the ledger's members only from the ledger, and two of the three that it knew had left.

**Fix.** The answers of [807](807-revoked-token-on-a-cut-node.md) also carry the membership, if theirs is later.

**Test:** `test_a_node_learns_of_a_move_of_the_ledger_from_the_others` in `tests/reducer/test_following.py`.
