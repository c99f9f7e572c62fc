# Pauses left no node ready

Seen once in an earlier test, run by a model, as a failing `/readyz` after repeated pauses of 2.5 s. It had no script.

**Measured.** A real node was paused six times for 2.5 s. With gaps of 0.1 to 2 s it failed `/readyz` until 15 s after the last pause, and then passed. With gaps of 3 s it never failed. That is the intended memory of a starved node, which the manual did not give.

**The bug.** If each node had such a spell within 15 s, none was ready, although all were serving.

**Fix.** Slowness fails `/readyz` only while some other node is heard and has not been slow.

**Test.** `tests/reducer/test_readiness.py`.
