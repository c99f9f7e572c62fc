# A submit from an earlier event loop could appear after `Overloaded`

**Found by** a model's reading of the fix in [1168](1168-the-sdk-left-its-tries-open.md), and shown on a stand-in for a node.

**How it showed.** An `AsyncClient`'s submit timed out. Its repeat in a second `asyncio.run` got 429, while the first try's connection stayed open.

**Cause.** A new loop forgot the old one's connections, which a closed loop cannot close.

**Fix.** The client hangs up on them itself, when it moves to a new loop or is closed. 1168 feared that a forked child would so cut its parent's connections. But this happens
only if their loop had closed before the fork, and then the parent cannot use them either.

**Test:** `test_a_submit_from_an_earlier_event_loop_is_hung_up_on_before_its_repeat_is_refused`, in `tests/client/test_failover.py`.
