# A failed load was a lost draw

**Found by** an independent test of sweeps, run by a model (`sweep-failed-load-ruins-interval`).

**How it showed.** A checkpoint's files came 10 s late. Its job listed 128 lost draws, and was final at 0.09 to 0.89.

**Cause.** The worker started a draw in order to raise the load's error in it, so that the leader would hear of it.

**Fix.** The grants that waited are denied, with the error as their trace. The leader counts that once toward the streaks that find an outage or a failing worker, and uses no attempt. So a job whose checkpoint never loads is tried until its deadline, however small it is. An idle process whose only load has failed is replaced, since it may hold half a model.

**Tests.** `test_a_failed_load_begins_no_draw_…` in `tests/worker/parts/test_affinities.py`, and `test_a_load_that_fails_for_a_while_…` in `tests/scheduler/test_loads.py`.
