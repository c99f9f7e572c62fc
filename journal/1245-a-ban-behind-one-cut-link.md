# A ban got 503 behind one cut link

**Script:** `core4-ban-during-cut-link`. **Found by** an independent test, run by a model, as a lead.

**How it showed.** Each ban through a node that was cut from the ledger's leader got 503, though its `/healthz` said 200. The command moved on to another node, in 2 s.

**Cause.** The ledger's answer needs two members. That node's own had no leader, so it reached only one.

**Fix.** From format 6, a ban or clear that fails so is repeated, with its reads and commits passed through a healthy reducer of another node. The guards, and the check that its
caller still waits, are as before.

**Cost.** Such a call takes 2 s longer, and so may a 503 just after the ledger has lost its quorum.

**Test:** `test_a_node_that_cannot_reach_the_ledger_bans_through_one_that_can`, in `tests/reducer/test_verdicts.py`.
