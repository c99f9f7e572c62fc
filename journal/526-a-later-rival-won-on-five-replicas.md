# On five replicas, a later rival could win

Found by reading, in an independent test of recorded requests under faults, run by a model. It has no script.

**How it showed.** In a staged test, a report was saved, then a rival, and then a resend of the first reached the proposer. The result counted the rival.

**Cause.** Checksums leave out stamps. So a replica with the same report and an earlier stamp sent nothing, and the rival beat the proposer's later stamp.
With three replicas only two tables meet, so nothing is left out.

**Fix.** Once a promise brings a shard that the proposer has too, every promise must bring that shard with its stamp, or its replica is asked again.

**Test.** `tests/protocol/test_five_replicas.py`.
