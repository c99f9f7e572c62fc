# A large worker was judged against its own lowest ids

**Found by** an independent test of the estimator, run by a model (`numbers3-uneven-fleet-cut`).

**How it showed.** 2,000 honest shards, from easy to hard, went at random to 10 large workers and 100 small ones. 25 of 30 jobs named honest workers, and 1,196 reports were cut on average.

**Cause.** What is usual was read from each worker's first few reports in shard order, which is no fair sample.

**Fix.** Estimator 7 picks them by a fixed hash of the shard id. One report still changes two of them at most, so the bound's proof stands. None of the 30 jobs now cuts a report.
Every *k*th report was rejected unbuilt: one removal would move them all.

**The 2 parts in 10,000 of [1190](1190-changed-tests-of-0-7.md)** had a related cause. The level for cutting a worker was the vote of rank 3 + *k*/25, where *k* counted all 1,200 reports of a busy worker
that has one vote. So the level was too low, and an honest worker's three reports were cut. *k* now counts the reports that say what is usual.

**Tests:** the first two in `tests/pooling/test_fleets.py`.
