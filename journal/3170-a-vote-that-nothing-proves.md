# A vote that nothing proves

**The problem.** [1502](1502-a-vote-for-a-lost-result.md) left one case. Two disks lose a result and its checksum, and the third replica voted but missed the close. It kept saying that the result was on its way,
so nobody called it lost, and neither that replica nor an empty disk ever recovered. The same happened if a checksum ruled the vote out but the times were equal.

**The vote cannot be served.** In one history it is the result. In the other, a second proposer closed the job on the other two replicas in the same millisecond, with other contents of the same size.
All three disks then hold the same readable bytes. So the job must be unavailable, and the aim is that nothing else is.

| Option | Outcome in `proofs/lost.pml` |
|---|---|
| Serve a vote with the right time and size | A different result (`TIME_PROVES_A_VOTE`). |
| Recover with the job still open | An empty disk copies the vote, and the two decide it (`VOTER_STAYS_OPEN`). |
| Call the result lost, and drop the vote | Loses it where only one of the two checksums is gone (`UNPROVEN_VOTE_IS_DROPPED`). |
| Call it lost, and set the vote aside | Built first, and passed the old test. But it loses a result to **one** bad disk, if only that one had archived it (`LOST_BESIDE_AN_OPEN_QUORUM`). |
| **The same, but only once no majority could decide the job again** | Chosen. It holds, in 268,317 states. |
| Keep the checksum in the segment's table too | Not built. It changes the format, and only makes the case rarer. |

Each holder now says whether it has a vote that resembles the remains, and whether it has lost its own votes on that job. An earlier release says neither, and waits as before.

**A second stall turned up.** One replica archives a result and loses the record, and all three lose power before the others have archived it. Those two could decide the job again,
but each needed a full copy from the damaged disk first (`DAMAGED_DONOR_IS_AWAITED`). They now count that disk as lost for that partition, and the usual rule for one lost disk applies.
Counting it as whole gives a different result (`DAMAGED_DONOR_IS_WHOLE`). It is done only if the replica's vote has the record's time and size.

**A third, by reading.** A job that was set aside kept its segment of the log, and all later ones, until a restore. It is now written again like an open job.

**What is left,** both found on paper, and both with a second bad disk:

- One disk loses the record and checksum, a second is silently rolled back to before its vote, and the third has an outbid vote with the same time and size. The last two then decide that vote.
  They cannot tell this from the second stall. An empty disk in place of the first has always had the same effect.
- Two disks each lose the only archived copy of a different job of one partition, with its checksum. The third replica then counts both as lost, and waits for a restore.

**Tests:** the last three in `tests/reducer/test_lost_results.py`. Twelve of their 13 cases failed before.
