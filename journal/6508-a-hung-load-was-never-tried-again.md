# A hung load was never tried again

**Found by** independent tests of the runner and of sweeps, run by a model (`runner-hung-load-never-tried-again`, `sweep-hung-load-never-tried-again`).

**How it showed.** A load stalled once. Its job waited for the deadline, while the worker showed as working.

**Cause.** The leader took the grants back after a minute, but the next ones waited for the same load. A process gave a load up only for another affinity.

**Fix.** The worker kills a process whose load no grant has waited for during 2 s. The leader now also times the loads of trials, and those of a process that replaces a crashed one.

**Tests.** `test_a_load_whose_grants_are_taken_back_…` in `tests/worker/parts/test_affinities.py`, and `test_a_load_that_hangs_once_…` in `tests/scheduler/test_loads.py`.
