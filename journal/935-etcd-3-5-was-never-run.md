# etcd 3.5 to 3.7 were accepted, and had never been run

**Found by** a review of the known bugs, run by a model. This is row K41.

**What could be had.** conda-forge stops at 3.4.16. Debian 13 has 3.5.16, which `clippool etcd` therefore installs there, and Debian's unstable suite has 3.5.30. Neither
has a later one.

**Run.** `tests/ledger`, `tests/node` and `tests/promises/test_ledger.py`, on 3.5.16 and on 3.5.30. A cluster also went from 3.4.23 to 3.5.16 and on to 3.5.30, a node at
a time and with one disk wiped in each round, and then started cold. The scripts of disks and operators that touch the ledger ran on 3.5.16. Nothing broke for etcd's sake:
one test on 3.5.30 lost a race with its own 8 s expiry on a busy machine, and passed once that race was taken out.

**Fix.** No ledger may begin on 3.6 or 3.7, or move to them, and the untried rules for stepping up are gone. Refusing them outright came first, and was undone:
it would have stopped a ledger that an earlier release had put there. Such a ledger goes on as before, untested.

**Test:** `tests/node/test_wal.py` now needs a log of each accepted version. That of 3.5 was written by one member of 3.5.30, in two runs of seven puts.
