# A repeated `cluster zones` left a hidden voter

**Found** by an independent test of changes of nodes, run by a model: `nodes-interrupted-zones-keeps-fourth-voter`. One zone's loss then stopped the ledger.

**Cause.** The repeat looked only at the marks, which the interrupted run had already changed.

**Fix.** It always takes unmarked members out. No loop does that yet if the command is never repeated.

**Test.** `tests/node/test_stuck_ledger.py`.
