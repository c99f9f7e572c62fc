# With five nodes and five replicas, `remove` and `drain` never ended

**Script:** `operator-remove-from-five-hangs`. **Found by** an independent test of the operator's tools, run by a model.

**Cause.** They checked that three nodes stay, though each job needed five, so nothing could move.

**Fix.** They refuse at once, change nothing, and name the three ways on. So does `cluster ledger`, if five members would need more nodes than are not drained.

**Test:** `test_five_replicas_need_five_nodes` in `tests/node/test_removing.py`.
