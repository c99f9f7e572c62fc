# A new cluster's first submits lowered its speed

**Found by** a model, with a trace of a new cluster under a load near its capacity ([431](431-growth-and-the-last-surges.md#one-more-hold)).

**How it showed.** It refused jobs for its first 17 s, and none after that. In a later trace, a reducer's estimate fell from 650,000 to 483,000 reports a second before its first jobs closed, and was 545,000 under the full load.

**Cause.** The estimate blends a guess with a measurement, and weighed the measurement by how busy the reducer was. At first it is busy only with heartbeats and lone submits, which measure as a fifth of its speed.

**Fix.** The weight is the part of the busy time that went to counted work. Under queues that is all of it, as before. On the same trace, the lowest estimate is 532,000.
In the unit test's model, a surge of 5 times on a new, slow reducer builds a queue of 6.9 s, where it built 6.6 s. The run of 431 was not made again.

**Not mended: a machine much faster than the guess.** At 1.8 times the guess, the burst allowance is gone after 2 s, when hardly any of the work has come. Until then, a fast and a slow reducer have both been nearly idle.
We tried a guess of twice as much in the model. The fast reducer then refused nothing, and in a surge a new slow one built a queue of 18 s, and a usual one 3.4 s in place of 1.3.
A benchmark at the start would err by as much: pooling takes 3.3 ms on a quiet machine and 8 ms with every core busy ([182](182-overload.md#wrong-guess)). A 429 with a hint is the safer error.

**Test:** `tests/protocol/test_admission.py`, which replays the trace.
