# `cluster ledger` could leave the ledger to members that were down

**Script:** `operator-ledger-shrinks-onto-dead`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With two members of five down, naming those two and a third left one live member, and no command worked.

**Cause.** Only newcomers had to run.

**Fix.** Most of the named members must run, or the command changes nothing. `remove` likewise waits if the members that stay would be no quorum.

**Test:** the second in `tests/node/test_ledger_changes.py`.
