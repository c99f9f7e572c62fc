# A confirmed `clear` was undone during an upgrade from 0.5.1

**Found by** an independent test of the operator's tools, run by a model: `operator2-clear-undone-in-upgrade`.

**How it showed.** Of 150 workers that were cleared through a 0.5.1 node, 12 were banned again for good.

**Cause.** 0.5.1 clears in two writes. A newer reducer that read between them saw a verdict beside a lifting, took the verdict for the later, and stored it again.

**Fix.** The ledger's revisions say which was written last. Only a verdict that was written after the lifting is ranked with it.

**Test:** `tests/reducer/test_verdicts.py`.
