# One ledger member stayed full after a compaction

**Found** by a run of the whole suite: `test_a_ledger_whose_old_revisions_passed_its_quota_takes_writes_again` failed once in seven runs.

**How it showed.** Two members rewrote their files to 287 kB. The third said for 90 s that the ledger was full, and its alarm kept all writes out.

**Cause.** A member rewrote its file only if etcd said that little of it was in use, and that figure stayed high. We infer that etcd counts freed pages as used until its next write, which it was refusing.

**Fix.** A member that is still full after 30 s rewrites its file anyway, and again after 90 s, 210 s and so on.

**Cost.** A ledger that is truly full also pauses its reads for each of those rewrites. That was not timed.

**Test.** `tests/node/test_making_room.py`, with a mock of etcd. We did not make a real member's figure stay high again.
