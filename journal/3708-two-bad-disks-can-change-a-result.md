# Two bad disks can change a result with no operator

[3170](3170-a-vote-that-nothing-proves.md) found this on paper, and `docs/limits.md` still said that a result changes only after `accept-loss`. No rule can keep both that and the promise that one bad disk needs no operator.

All three replicas of a job reboot. A has lost its record of the job, and B and C have the job open.

| History | Bad disks | What is right |
|---|---|---|
| The job never closed, or it closed with C's vote | A | B and C decide it. |
| It closed on A and B, and B is on a copy of its disk from before its vote | A and B | They wait, or they may decide another result. |

The disks hold the same bytes in both, and after a reboot no witness vouches for B. If A still has the record's time and size, C goes on only with a vote that has the same, so the second history then also needs a rival of the same millisecond and size.
A checksum beside those would rule that out. But A may as well have lost them too, so it would change no promise, and was not built. Five replicas outlast two such disks.

The limit now says so. It was argued from `proofs/lost.pml` and the code, and not run. [4100](4100-a-second-checksum.md) has since built that checksum.
