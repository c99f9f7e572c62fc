# Many slots could not start under the usual limit of files

**Found by** an independent test of workers, run by a model: `workers-slots-too-many-files`.

**How it showed.** The worker exited with "Too many open files".

**Cause.** It kept the soft limit.

**Fix.** It raises that to what its slots need.

**Test:** `tests/worker/test_surroundings.py`.
