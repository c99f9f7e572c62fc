# A ledger member with a slow disk kept a sound one from starting

**Found by** an independent test of the operator's tools, run by a model: with one slow disk, a peer's restart once stalled jobs for 33 s.
With 0.5 s for each flush of the device, a later run stalled for 200 s, until it was ended. **Script:** `ops4-slow-member-keeps-sound-one-out`.

**Cause.** The restarted reducer must write to the ledger, whose quorum now needs the slow member. While there is a leader, commits come too late for the restarted member's join.
With none, it may not resume if the slow one is behind too, since two that are behind would be a quorum.

**Fix.** A member that alone keeps a waiting one from starting stops for 2 s. It does so after ten election time-outs with no lasting leader, or with writes that take longer than one.
Its patience doubles each time, so that members with a slow start cannot starve each other. The rules for a start are unchanged, and it goes through them again, as after a crash.

| A flush takes | Until a job ran, over 8 restarts |
|---|---|
| 0.2 s | 3 to 8 s |
| 0.3 s | 3 to 9 s |
| 0.5 s, in two runs | 3 to 13 s |
| 1.5 s | 3 to 9 s |

**Safety.** In `ops4-old-disk-beside-slow-member`, peers came back with five old disks and two empty ones, and the slow member gave way five times. By the logs, an old disk
started only beside the furthest log, and an empty one only by a join. No ban or result was lost.

**Tried.** Counting only unbroken time with no leader left stalls of 30 to 40 s. Giving way only with no leader left stalls of 32 s to over 70 s.

**Limit.** An empty disk must still be copied from a quorum. Beside a slow one, that had not happened after 40 s. It did once the slow disk was mended.

**Tests:** the last two in `tests/node/test_guard.py`, and the first on a slow member in `tests/node/test_bad_disks.py`. [1484](1484-a-member-gave-way-too-soon.md) has what this cost, and why a member no longer gives way while there is a leader.
