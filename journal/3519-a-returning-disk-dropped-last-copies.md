# A disk that was brought back deleted the last copies of results

**Found** by an independent test of the operator's tools, run by a model: `operator-returning-disk-drops-last-copy`. One node of five was off until its partitions had moved, and three others then lost their disks. The runbook says to bring back any disk. That one deleted its results as it started.

**Cause.** A reducer dropped a moved partition if the map called its slots settled, though their holders were empty. And recovery never asked a former holder.

**Fix.** It drops a partition only while a quorum of its holders vote. A replica that can vote only through `accept-loss` first copies closed jobs, with their reports, from every running reducer. Open jobs on such a disk are not copied, since their votes are from before the move.

An independent test of that fix, run by a model, paused the former holder during `accept-loss` (`again-backups-paused-former-holder-drops-last-copies`). So a replica now waits up to a minute for a reducer that has just fallen silent. After that, its jobs' ids may be used again, and cannot be brought back.

**Test.** `tests/reducer/test_former_holders.py`.
