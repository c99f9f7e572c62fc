# A hung disk kept another node out of the ledger

**Script:** `disks-hung-disk-blocks-restart`. **Found by** an independent test of disks, run by a model.

**How it showed.** With one disk hung, a node that restarted waited for good, and every job stopped.

**Cause.** The hung member counted as running, so the other could only join by a commit, which needed that disk.

**Fix.** While a supervisor is asked about its member, it tries a synced write. If that takes 5 s, it kills the member, and reports how far its log
goes. The rules for starting are unchanged.

**Tried:** the first version still hung, since reading the log updated its time of access. Such reads now use `O_NOATIME`. Comparing logs with the
hung member still running was dropped: it counts as a voter that is behind, which may keep the other from starting.

**Test:** `tests/node/test_bad_disks.py`.
