# Migrating from 0.3

Results move from etcd to the partitions, whose replicas are not the ones that hold their reports. Open jobs are in up to three logs.

| Question | Chosen | Instead of |
|---|---|---|
| When? | Before any reducer claims its slots, with all waiting for all. | Serving during the copy. Every "no such job" would then have to ask etcd as well, for good or behind a switch. |
| How are old programs shut out? | One key among 0.3's open jobs, in a format that it refuses by name. | A mark in each folder, which misses a node with an empty disk, and must be written on all at once. |
| What comes before that? | Hearing from every reducer of the new release. | Shutting out at the first start, which would turn an attempt at a rolling upgrade into an outage with no way back. |
| Who copies? | Each replica, from the sources. | One copier that submits through the registers: a restore does 1,400 jobs a second in all, where this does about as many on each reducer. |
| Which log is right? | All, merged. Reports are facts. | Judging the disks as 0.3 did. Only its test for two lost disks is kept. |

These were weighed by reasoning. Rows gained fields, so digests change, and a job's stored value depends on whether its reports were
found. All replicas must agree on that, so they share one time of expiry, and each asks every old disk. The cost: a job that had lost
its reports keeps its old digest, and a later restore cannot mend it.

## What the real old programs showed

With folders written by `2ec590d` under load and killed, the data came through at the first try, on three and five nodes, with kills
during the upgrade. But one new node made every *old* reducer crash in a loop: it passed their handshake, and then sent frames
that they could not read. The protocol's number is now in the handshake's proof. No test with stored files alone would have seen it.

50,000 jobs took 41 s. Keeping the old archive open for a page of jobs, and reading back a page at once, gave 33 s on a busier
machine. A backup of the migrated cluster equalled 0.3.0's own backup of it, job for job. Each ledger file went from 82 MB to under 1.
