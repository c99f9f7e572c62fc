# `wanted` compared two wall clocks

Found by an independent test of the core, run by a model. It was a lead from reading the code, with no script.

**How it showed.** Through a node whose clock was 100 s ahead, a job seemed to have had no report for that long, so a met goal could get another look. One that was behind never found a straggler overdue.

**Cause.** The time since the last report was one node's wall clock less a stamp from another's.

**Fix.** Each replica says for how long its table has been unchanged, by its own monotonic clock.

**Test.** `tests/reducer/test_what_readers_hear.py`.
