# A refusal waited out a paused node

Found by an independent test of the fix of entry 3653, run by a model: `again-calls-refusal-stalls-behind-proxy`.

**How it showed.** Behind nginx with one node paused, the SDK's 409s took 9 to 25 s.

**Cause.** In that fix, which was never released, a try's lease was its whole time-out, and doubled with it.

**Fix.** A lease is three times as long as it takes for a try to be late, which is 0.6 s at least. It grows only for a call whose answer has outlasted half of it. A refusal that is for good, as of an id that is taken, is believed at once.

**Test.** `tests/faults/test_held_back_tries.py`.
