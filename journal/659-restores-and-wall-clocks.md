# A restore ordered bans by the nodes' wall clocks

**Found by** an independent test of the operator's tools, run by a model: `operator-restore-ban-by-wall-clock`.

**How it showed.** With one clock two minutes fast, a restore lost a ban, and undid a later `clear`.

**Cause.** Records were compared by their time.

**Fix.** They are compared by the order of [rulings](652-ban-then-close.md), in which each follows the one that it replaced.

**Test:** `tests/ledger/test_rulings.py`.
