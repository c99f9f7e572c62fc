# A batch got 429, and one job's reports were saved

Script: `stress-429-batch-partly-saved`. Found by an independent test of the limits, run by a model.

**How it showed.** It spanned two jobs with different metrics.

**Cause.** See [517](517-a-429-saved-most-of-its-batch.md).

**Fix.** The same.

**Test.** `tests/reducer/test_refused_for_good.py`.
