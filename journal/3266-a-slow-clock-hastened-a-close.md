# A slow clock hastened a close

Found by an independent test of the replicas, run by a model: `replicas-slow-clock-closes-early`.

**How it showed.** With one node's wall clock 0.3 s behind, `close` cut off reports that were still coming quickly through it.

**Cause.** Recent reports were counted by their stamps, which come from the clock of the node that took them.

**Fix.** A replica notes all jobs' counts every 10 ms in which reports come, on its own monotonic clock, and compares with those.

**Test.** `tests/reducer/test_confirmed_close.py`, with a clock that is behind.
