# An unreadable sector kept a node out for good

**Script:** `disks-unreadable-sector-in-log`, `disks-unreadable-sector-in-archive`, `disks-unreadable-sector-kills-node`. **Found by** an independent
test of disks, run by a model.

**How it showed.** EIO crashed the reducer at each start, kept a store from ever writing again, or killed the supervisor with SIGBUS.

**Cause.** The log was read in one call. A store rewrote part of the bad page before any other write. The supervisor mapped etcd's database.

**Fix.** `pieces_of` reads around bad pages, and one in the log's used part is damage. A store never changes a damaged segment, and moves to a new one
after a write fails with EIO. A ledger member with an unreadable page is copied afresh.

**Tried:** only reading the database safely. The member then never finished starting.

**Test:** `tests/storage/test_bad_disks.py`, `tests/node/test_bad_disks.py`.
