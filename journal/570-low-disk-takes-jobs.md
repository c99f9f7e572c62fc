# A disk under `min_free_disk_bytes` went on filling

**Script:** `disks-one-low-disk-takes-jobs`. **Found by** an independent test of disks, run by a model.

**How it showed.** A reducer that was short of space held all 20 new jobs.

**Cause.** Jobs were refused only if most replicas were short, and the short one stored them all the same.

**Fix.** It stays out of new jobs while a quorum of others can take them, as if it had missed them, and is unhealthy until it has copied them.

**Cost:** those jobs have two copies meanwhile, and one whose first replica is the low one waits for a takeover to close.

**Dropped:** refusing the jobs, which lets one disk stop the cluster; and abstaining, which blocks the moves that would relieve it.

**Test:** `tests/reducer/test_one_bad_disk.py`.
