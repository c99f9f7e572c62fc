# A task's headline was followed only if it named its scorer

**Found by** an independent test of files and connectors, run by a model: `files3-inspect-headline-ignored`.

**How it showed.** With `HeadlineMetric(metric="accuracy")`, a live job led with another scorer: 1.0 for 0.5. A headline's reducer or grouped metric was ignored by `pool` too.

**Cause.** Only `scorer` and `score` were read, and a live run has only the declaration, which need name neither.

**Fix.** `headline_of` resolves a declaration as Inspect does, and orders the metrics, the reducers and the figures for logs and live runs alike.

**Test:** `tests/formats/test_inspect_live.py`.
