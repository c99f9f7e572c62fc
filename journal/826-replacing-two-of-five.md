# With two members of five gone, `replace` never ended

**Script:** `operator-replace-two-of-five-hangs`. **Found by** an independent test of the operator's tools, run by a model.

**Cause.** It waited for every member that stays to vote, also the other dead one.

**Fix.** The steps of [810](810-two-removes-shrink-the-ledger.md) wait only for members that run. A drain that waits for a node that is down now names `recover`.

**Test:** the last in `tests/node/test_ledger_changes.py`.
