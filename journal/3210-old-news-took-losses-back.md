# Old news took losses back

**Found** by an independent test of the scheduler under faults, run by a model (`draws-K1-stale-news-drops-losses`).

**How it showed.** A message that came 6.5 s late made reruns count unlisted.

**Cause.** A returning attempt kept only the losses of draws that its news said it had begun.

**Fix.** It keeps the loss of every cleared draw that another may have begun.

**Test.** `tests/scheduler/test_grants.py`.
