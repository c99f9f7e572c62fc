# An age that should say nothing moved an estimate

**Found** by the full CI, in `tests/worker/test_on_cluster.py`.

**How it showed.** After a hang, a job of very brief rollouts gave 0.62 for a mean of 0.50.

**Cause.** A draw that was only granted is listed as preempted at 1 ms, which stands for no age. These rollouts took 0.2 ms, so that draw seemed to have outlasted them all.

**Fix.** The correction for age ignores a preempted draw of that age or less.

**Test.** `tests/pooling/test_crashes.py`.
