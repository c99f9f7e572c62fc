# A replica that had missed a close waited for the lost result

**Found by** reading, in the work on [1238](1238-one-rotten-result-blocked-a-recovery.md), and repeated in the seeded simulation's reducers.

**How it showed.** One replica was down while a job closed. The result rotted on the other two, and recovery waited for a restore.

**Cause.** The replica said that the result was on its way, since it had the job open. So no holder ever called it lost.

**Fix.** An open copy with no vote for a result promises none. Once the result is called lost, the replica stores the unreadable record and drops that copy, with which it could vote for a second result.

**Still open.** A replica that has voted for a result waits as before. Its vote may be the last copy, which a quorum of open replicas would decide again after one bad disk, so it must not be dropped.
Nor can it be taken for the result, since it may have been outbid. The rotten record's checksum could prove it, where that survives. That was not attempted.

**Tests:** `tests/reducer/test_lost_results.py`, and a strict xfail in `tests/known_issues/test_lost_results.py`.
