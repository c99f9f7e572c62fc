# Where pooling's time goes

**Problem.** Pooling 2,000 reports should take 0.6 ms. It does not, and nothing here made it faster. `benchmarks/pooling.py` now gives each kind of job a budget, about a third over today's time.

| ms of CPU, one run each on a busy machine | Pooling | A whole close | Pooling with `experiments/fewer_passes.patch` |
|---|---|---|---|
| 2,000 shards, 600 workers | 0.87 | 0.96 | 1.06 |
| 3 liars, as in `simulate burst` | 1.71 | 2.06 | 1.88 |
| 10 groups | 2.23 | 2.52 | 2.52 |
| 3 metrics | 2.14 | 2.43 | 3.29 |
| Listed rollouts, a tenth preempted | 14.2 | 16.1 | 14.1 |
| 100 shards | 0.46 | 0.57 | 0.53 |
| 100,000 shards | 33 | 41 | 35 |

**What failed.** The patch replaces `np.unique`, `np.median`, `np.isin` and `np.broadcast_to`, and tests typed precisions once for all three sides. Results kept their bytes.
It ran on another core, and like runs differed by up to 80%, so this shows no gain and no loss. It was not adopted.

**No native module was built.** The pure Python client pools too, for files, `verify` and `compare`. So fused passes in C would each need a twin in numpy.
A job of 100 shards takes half as long as one of 2,000, so half of the cost is calls and not passes. Three liars double the time, mostly in `measured.py` and the readings that they add.
