# A lone node answered 503 for results that it held

Script: `known-K28-lone-node-503`. Found by an independent check (journal 420), run by a model.

**How it showed.** With the other nodes paused, 2 to 8% of reads failed.

**Cause.** With no quorum, a call gave up after one tick, though a live replica had yet to answer.

**Fix.** It waits for any replica that is not lost.

**Test.** `tests/reducer/test_refused_for_good.py`.
