# Slow syncs kept a node out of the ledger

**Script:** `disks-slow-disk-blocks-restart`. **Found by** an independent test of disks, run by a model.

**How it showed.** With syncs of 0.1 to 0.3 s, a restarted node kept moving the ledger's leader, and never joined.

**Cause.** It read `raftTerm` once, straight after the move. That is the term of the last entry applied.

**Fix.** It waits up to 5 s for the new term.

**Test:** `tests/node/test_bad_disks.py`.
