# A disk that turns up after `accept-loss` is restored like a backup

**How it showed.** As in [4426](4426-a-disk-found-after-accept-loss.md), and now on real nodes. The found disk's node served the first result and the others the second. Its ledger member was still catching up after a minute.

## The reducer

| Option | Outcome |
|---|---|
| Set the folder aside | Tried in 4426. Results that only it had were gone. |
| Let the others copy from it, and then set it aside | Not built. A copy bypasses the job's register, so it can race a second close. It also needs a record of how far it got. |
| Replace each differing result in place | Not built. It erases the first result's reports, and does nothing for an open job whose id was reused. |
| Set it aside, and restore it | Chosen. |

One rename takes the folder out of use and records that it is owed, so no crash separates the two. A restore decides each job in its register, and since [5080](5080-a-result-must-cover-its-pieces.md) it keeps both jobs of one id. `proofs/found.pml` holds in 168 states, and its two planted bugs break it.

A disk is set aside if the last map that it logged is from before the accepted loss, and its reducer was given up or has run on another disk. A disk that partitions still wait for meets neither. Each running reducer now logs the map after an `accept-loss`, so an old one does not count against it later.

**What it costs.** Such a node copies all of its partitions again. A job that only the found disk has open is interrupted, where it used to run on. It may have closed on the other lost disk, so that is the rule of any restore.

## The ledger

`recover` goes on from a shorter log, and writes other entries at the same indexes. The found member's log went to index 627, most of it committed, and Raft never takes back a committed entry.
The roster now has a number that each `recover` raises, and a log from under a lower one counts as empty. A member raises it only once the recovered ledger has a leader. Raising it first would let a member that missed the command drop the furthest log.
Comparing positions would not do, since both ledgers can reach the same term and index.

## The histories of 3708, on real nodes

[3708](3708-two-bad-disks-can-change-a-result.md) weakened a promise on paper. `tests/node/test_found_disk.py` now runs its harder history on three nodes.

1. A job has one report. C loses power, and B's disk is copied while B is paused.
2. A and B take a second report and close the job. A client reads a result with both.
3. Both lose power. A gets an empty disk, and B its copy. All start.

In the other history, all lose power at the end of step 1, and only A's disk is replaced. The test hashes every file of B and C at that moment and again after step 3, and they are equal. A is empty in both, and no machine has a witness.
So the nodes start from the same bytes, and must do the same. They were healthy with no command, called the job running, and closed it with one report. That is right with one bad disk, and changes a result with two.
Waiting instead would need an operator after every power cut in which one disk fails. So the promise stays as 3708 left it. Five replicas outlast two such disks.

**Left open.** If A's own disk turns up after that history, no accepted loss tells it that the cluster went on, and it serves its own result. By the code, the same holds for a disk whose partitions had all moved before the loss, if a forgotten id is used again. That was not run.
Both need replicas to compare results by content.
