# A batch got 429, and most of it was saved

Script: `core-429-with-effect`. Found by an independent test of the core, run by a model.

**How it showed.** It had reports of two kinds, and the backlog was nearly full.

**Cause.** Each kind checked for room, and the first filled it.

**Fix.** The batch checks once.

**Test.** `tests/reducer/test_refused_for_good.py`.
