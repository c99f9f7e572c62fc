# A lease on the list of deletions

**The problem.** [3080](3080-the-promises-checked-for-0-11.md) saw a deleted job served for under a second after a cut healed. There were two causes.
The deleting reducer told only the peers that it took for live. And a reducer that had been away served its own disk until its next poll of the ledger.

| Option | Outcome |
|---|---|
| Read the ledger, or a quorum, at each read | Not built. It puts a round trip on the way to every result |
| A heartbeat gives the latest deletion's number | Not built. A process that wakes from a pause may serve a request before it reads a heartbeat |
| A lease from the ledger alone | Not built. No result could be read while the ledger is down ([2590](2590-housekeeping.md)) |
| **A lease from the ledger, or else from a quorum of the job's replicas** | Chosen. The poll that already runs renews it, so a read costs a look at the clock |

The deleter now tells every reducer, again and again, and answers 503 unless a quorum of the job's replicas has heard. If any reducer stays silent, it then waits 2.8 s, by when each earlier lease is over.
`proofs/deletion_lease.pml` shows that the quorum and the wait are both needed, and that a lease must count from its question, not its answer.
It takes the ledger's answer to be under 0.9 s old. A poll needs a majority of members to agree, so that fails only if all of those are seconds behind in applying their logs.

**What is a true limit.** A node that reaches nobody sees the same whether the others are down or have deleted the job. In the first case its results must stay readable, and in the second it should say 410.
No protocol gives both. It asks for 2 s, which is longer than a dial and its pause, and then serves the job.

At first every such read waited. A test that reads 300 results from the last node alive then ran for minutes, as an operator's rescue would. So a node waits once for each outage.
After that it serves at once until it hears a replica or the ledger again. That can be a second after the cable is mended, since it takes a dial to find out.

## Two smaller bugs

**A backup named a deleted job as lacking.** Replicas listed its late reports, and then exported its tombstone. A replica erases a job only after the ledger has the deletion.
So a round that has troubled jobs saves the ledger again, and names none that is deleted. A backup to a file and a restore had the same fault, and now ask the ledger too.

**Refusals misled.** A tombstone's spec has no rollouts, so a rollout seemed to be for another job. Each report and rollout is now told that its job was deleted, and is no longer written to the log.

**Tests:** `tests/reducer/test_missed_deletions.py` and `tests/housekeeping/test_deletion_races.py`.
