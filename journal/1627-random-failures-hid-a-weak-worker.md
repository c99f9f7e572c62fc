# Random failures hid a weak worker in jobs with a goal

**Found by** an independent test of the fixes to convictions, run by a model: `core9-flaky-broken-worker-never-convicted`.

**How it showed.** A worker that crashed on half of its shards, and scored 0.85 times as much on the rest, was not convicted in 60 jobs. Release 0.8.0 took 20 to 26. No release had it.

**Cause.** In a look's last wave each failed shard was scored as given up at once. That worker then seemed to lose the hard shards, which excuses low scores.

**Fix.** A first retry that can run is awaited. Awaiting every first retry was tried, and left a job's blocks unscored when no worker might take it. In one run the script's worker was then convicted after 36 jobs.

**Test:** the last in `tests/scheduler/test_own_scores.py`.
