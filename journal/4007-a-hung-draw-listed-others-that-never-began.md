# A hung draw listed others that never began

**Found** by the tests of hangs, when 0.14 began to derive losses from grants.

**Cause.** A slot of brief draws is cleared for several. When its draw hung, the host stopped the attempt, and so never heard its worker deny the rest.

**Fix.** The host first asks the worker to give up the unstarted rollouts, and stops the attempt as soon as it has. A worker that has not answered in 5 s has all of its grant listed, as before. The two tests that had allowed the extra losses are strict again.

**Tried, on paper.** A denial after the stop comes too late, since another slot's rerun may have been saved with the loss by then.

**Test.** `tests/scheduler/test_hangs.py`, and `tests/worker/test_on_cluster.py` on real workers.
