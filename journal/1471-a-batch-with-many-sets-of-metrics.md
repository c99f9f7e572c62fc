# A batch with many sets of metrics stalled its node

**Found by** an independent test of the limits, run by a model: `bounds5-many-metric-sets`.

**How it showed.** 20,000 valid reports that each left out other metrics stalled a node for 4 to 6 s. 50,000 with mistaken names got 503 on every try, as did small jobs.

**Cause.** Each set of metrics is a batch of its own between nodes, and all were made and sent in one step. The window counts only their reports' bytes.

**Fix.** They go 64 at a time, with stamps from the request's arrival, and stop if its caller has gone. In the script, the slowest small job now took 0.2 and 0.4 s.

**Cost.** Such a request takes seconds.

**Test:** the last three of `tests/reducer/test_wide_batches.py`.
