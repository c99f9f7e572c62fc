# A low disk and a cut link stalled jobs

**Found by** an independent test of recorded requests under faults, run by a model, as a lead. It then showed in the seeded simulation's reducers.

**How it showed.** One replica's disk was under `min_free_disk_bytes`, and the other two could not reach each other. Reports got `unavailable`, though each could reach the low one.

**Cause.** Since [570](570-low-disk-takes-jobs.md), a low disk stays out of jobs while a quorum of others can take them. It judged that by its own links alone.

**Fix.** Another replica counts only if no live reducer says that it is out of touch with it.

**Test:** `tests/reducer/test_one_bad_disk.py`.
