# A new scheduler dealt to banned workers while the ledger was down

**Found by** an independent test of workers, run by a model: `workers-verdicts-unread-without-ledger`.

**How it showed.** With two of three ledger members paused, a banned worker got its full share.

**Cause.** A reducer read verdicts only while it had a scheduler, which dealt whether or not the read had worked.

**Fix.** Every reducer reads [rulings](652-ban-then-close.md) before it votes, and keeps them current.

**Test:** `tests/reducer/test_verdicts.py`.
