# A lifted conviction came back after a failover

**Found by** an independent test of workers, run by a model: `workers-lifted-conviction-returns`.

**How it showed.** A sound worker's reports were voided, and the result named it.

**Cause.** A listing filled a reducer's copy of the verdicts, which was never refreshed. A later scheduler there applied it.

**Fix.** A lifting is one of the [rulings](652-ban-then-close.md), and spreads like any other.

**Test:** `tests/reducer/test_verdicts.py`.
