# An abandoned `extend` acted

Found by an independent test of the replicas, run by a model: `replicas-abandoned-extend-acts`.

**How it showed.** A paused node lengthened a deadline long after the caller had hung up.

**Cause.** That route never checked on its caller.

**Fix.** It does, between its read and its write.

**Test.** `tests/faults/test_held_back_tries.py`, the case `deadline`.
