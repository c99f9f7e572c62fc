# A restore dropped a ban if the worker had since been convicted

**Found by** an independent test of the operator's tools, run by a model: `operator-restore-drops-ban-for-conviction`.

**How it showed.** The worker passed probation in the rebuilt cluster, and counted again.

**Cause.** The later record won, whatever its kind.

**Fix.** In the order of [rulings](652-ban-then-close.md), no scheduler's finding outranks an operator's ban.

**Test:** `tests/ledger/test_rulings.py`.
