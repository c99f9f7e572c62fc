# A removed machine and its successor of the same name pushed each other out

**Script:** `operator-reused-name-two-nodes`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** When the old machine booted, it claimed the name's slots and joined the ledger. The two reducers then ended each other for good.

**Cause.** A node was known by its name alone.

**Fix.** A node whose name the ledger has at another address claims no slot and joins no ledger. Its supervisor stops its processes, and logs why.
It does not exit, since a service manager would start it again, and each start disturbs the successor's links for a second.

**Test:** the third in `tests/node/test_ledger_changes.py`.
