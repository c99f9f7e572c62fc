# Inspect's errors reached the worker only as text

**Found by** independent tests of the runner and of field use, run by a model: `field-inspect-retry-later-scores-zero`, `runner-inspect-retry-later-scores-zero`, `runner-inspect-full-disk-scores-zero` and `runner-inspect-device-fault-scores-zero`.

**How it showed.** `RetryLater` and a full disk got `score_on_error`. After one ordinary error, a device's fault gave it to 80 sound epochs of 200.

**Cause.** The connector read each error from Inspect's log, and raised a `RuntimeError` of its text from one line. The worker's rules saw no type or `errno`, and took all errors for one kind.

**Fix.** The connector keeps the exception itself, and raises from it. It asks the worker's own `is_own` about each epoch, so a reducer gets the same answer. An error's kind is that of its root cause.
An epoch's solvers and scorers now run in its draw's context, so its commands, output, costs and waits for the event loop are its own. That replaced two of the time limit's special cases for harnesses.

**Test:** `tests/harnesses/test_inspect_blame.py`.
