# No spare took a drained member's seat

**Found** by an independent test of changes of nodes, run by a model: `nodes-drained-members-seat-never-refilled`. The next node's death stopped the ledger.

**Cause.** The seat was left to a command that was no longer running.

**Fix.** A silent member's seat goes to a spare, drained or not.

**Test.** `tests/node/test_stuck_ledger.py`.
