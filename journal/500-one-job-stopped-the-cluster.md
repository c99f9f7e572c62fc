# One job stopped the cluster

Script: `numbers-one-suite-metric-kills-cluster`. Found by an independent test of the estimator, run by a model.

**How it showed.** A job had two suites, and a metric that only one scored. Every reducer that pooled it died, and again after each restart.

**Cause.** With one group present, a reading's mean is a number, and `doubts.py` sliced it. Any exception in pooling ended the process, and the
sealed job was pooled again at once.

**Fix.** The line uses `Groups.of_groups`. An exception in pooling, a look or a redo is now a *setback* of that job (`protocol/setbacks.py`).
Its seal is lifted, `waiting_for` gives the error, and the step is tried again after 2 s, 4 s and so on, or at once after a restart or a redo. A result that
would not decode is a setback too, which costs one more decoding of each result. Leaving the job sealed would have been simpler, but a sealed job takes no `cancel`.

**Test.** `tests/pooling/test_one_suite_metric.py`, `tests/reducer/test_setbacks.py` and `tests/protocol/test_any_valid_job_closes.py`.
