# A switch idled the fleet

**Found by** an independent test of sweeps, run by a model (`sweep-switch-idles-whole-fleet`).

**How it showed.** Each worker ran one long rollout, and all were set aside for a sweep. A third team's job ran nothing, with 60 of 64 slots free.

**Cause.** Only other affinities competed for a worker that was to switch. Jobs with no affinity had no say.

**Fix.** A busy worker is set aside only while the sweep's owner holds no more than the owner of a waiting job with no affinity.

**Test.** `test_workers_that_wait_to_switch_…` in `tests/scheduler/test_loads.py`.
