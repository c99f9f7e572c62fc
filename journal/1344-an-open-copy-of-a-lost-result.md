# A replica that had missed a close waited for the lost result

**Found by** reading, in the work on [1238](1238-one-rotten-result-blocked-a-recovery.md), and repeated in the seeded simulation's reducers.

**How it showed.** One replica was down while a job closed. The result rotted on the other two, and recovery waited for a restore.

**Cause.** The replica said that the result was on its way, since it had the job open. So no holder ever called it lost.

**Fix.** An open copy with no vote for a result promises none. Once the result is called lost, the replica stores the unreadable record and drops that copy, with which it could vote for a second result.

For a replica that has voted for a result, see [1502](1502-a-vote-for-a-lost-result.md).

**Tests:** `tests/reducer/test_lost_results.py`.
