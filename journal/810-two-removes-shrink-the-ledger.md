# Two `remove`s side by side left a ledger of two members

**Script:** `operator-two-removes-shrink-ledger`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Both exited 0, having handed their membership to the same spare.

**Cause.** Each worked out the whole change from one read, and then wrote it in several steps with no check.

**Fix.** `remove` takes one step at a time, each of which follows from the stored nodes and is stored only if they are unchanged. A member leaves only if an
odd number, and at least three, stay. A dead member's successor is marked in the same write that unmarks it. `cluster ledger` likewise ends on exactly
its list, or says that another command changed it.

**Test:** `test_two_at_once` in `tests/node/test_removing.py`.
