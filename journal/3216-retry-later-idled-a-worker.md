# `RetryLater` idled a worker

**Found** by an independent test of a team's daily use, run by a model (`team-retry-later-idles-worker`).

**How it showed.** A worker that scored between short waits came to rest for a minute at each.

**Cause.** Only the end of a whole attempt reset its rests.

**Fix.** As in entry 3215.

**Test.** `tests/scheduler/test_successes.py`.
