# A redo of many workers stopped the cluster

An independent test of single rollouts in columns, run by a model, found it (`columns-redo-of-many-workers-stalls-cluster`). Every job waited 10 s.

**Cause.** The sieve made a pass over the rows for each redone worker, and copied the list of all of them each time.

**Fix.** It judges each worker once, and makes one pass.

**Test.** The second of `tests/protocol/test_many_runners.py`.
