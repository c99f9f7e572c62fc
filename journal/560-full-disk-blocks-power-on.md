# One full disk stopped all jobs after a restart

**Script:** `disks-full-disk-blocks-power-on`. **Found by** an independent test of disks, run by a model.

**How it showed.** After all three nodes restarted, the two with room waited for the full one.

**Cause.** A reducer gave copies only after claiming its slots, which needs a write.

**Fix.** It gives them once it has judged its disk. A process that has not claimed votes in no epoch, so nothing is lost by that. The model's
`LATE_CLAIMS` checks it.

**Test:** `tests/reducer/test_one_bad_disk.py`.
