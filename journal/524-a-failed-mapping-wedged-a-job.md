# A failed `mmap` left a job stuck

Script: `record-failed-mmap-wedges-job`. Found by an independent test of recorded requests under faults, run by a model.

**How it showed.** Under a limit on address space, a job of 2 shards and 16 metrics got 503 for good, and listings were partial.

**Cause.** Its tables reserved 1.8 GB, after a quorum had accepted it, and the `OSError` passed for a broken connection.

**Fix.** Tables for several metrics start at 65,536 cells and grow. The replica that admits a job maps its table first, and refuses it with 429 if it cannot.
A growth that fails leaves the tables as they were. Ending the process was rejected, since one job would again stop the cluster.

**Test.** `tests/reducer/test_refused_for_good.py`.
