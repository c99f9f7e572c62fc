# A busy node never ranked

Found by an independent test of the listed bugs, run by a model: `listed-K25-busy-node-never-ranks`.

**How it showed.** Beside one busy process, a small ranking got 429 after 60 s.

**Cause.** It ran only on idle cores.

**Fix.** After 2 s of mostly waiting, it begins again at a niceness of 5.

**Test.** `tests/monitoring/test_spare_time.py`.
