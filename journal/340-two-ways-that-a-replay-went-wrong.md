# Two ways that a replay went wrong

Two of 2,000 seeded schedules failed at `cc6684a`, and one other had failed earlier. Neither real fault is within the Spin model, which has
no counted rows. The code behind both was in 0.4.0 too, though we did not run the cases there.

## Seed 1236: counted reports were lost with one bad disk

A closed job answered 410. We suspected a false 410 after three old disks. It was a real loss, and only the last old disk mattered.

1. All three replicas accepted the result, with its reports, into their logs. One learned the decision and archived both.
2. After a power cut the other two copied the result from that archive. Repair copies results first, and reports later.
3. The first replica's disk went back in time, and the power failed again.
4. The other two replayed their logs, and skipped every record of a job that the archive had. That dropped the last two copies.

| Option | |
|---|---|
| Copy the reports with each result | Recovery would wait for the bulk of the archive before it votes |
| Decide an open job before its result is absorbed | Each caller of the archive has to remember, and a crash can still come between the two writes |
| Replay every closed job's records | Each start rebuilds and archives again all that the log still has |
| **Skip a job's records only if the archive has its reports too** | Chosen: one look in an index. The job is rebuilt, decided at the end, and archived as usual |

## Seed 1498: a sound disk could not rebuild its own vote

A replica logs an accept by its digest alone, so a replay has to rebuild the very same table. Two reports of one shard can have the same attempt
and stamp, and then the first to arrive counts. But duplicates are resolved only when a table is read, and a merge of another replica's copy did not
resolve them first. The live table had been read in between, and the replayed one had not, so another report won. The digest differed, and the disk
counted as lost for that partition. We had first suspected the new accept by checksum, which was innocent.

| Option | |
|---|---|
| Break ties by the reports' bytes | Merging would be commutative without exception. But logs of 0.4.0 would replay to other digests, and mixed releases would disagree |
| Log the reports with each accept | Writes every report twice |
| **Resolve waiting duplicates before a merge** | Chosen: one line |

Replicas can still differ on such a tie. The seal notices that, and sends the reports with the accept.

## Seed 500034: the checker's own race

At `a0fe90a` a client read a job between its decision and the driver's next flush, from which the oracle learned of decisions. The oracle's entry
was `None` at the failure. With only `d797ae2`'s oracle applied to that commit, the seed passes.

## Left

An unreadable result still makes a replay skip its job's records. That takes a second fault on the same disk, within a second of the close.

## What was run afterwards

| Check | Result |
|---|---|
| Seeded schedules | 3400 of the 10,000 planned, on three successive commits: 750, 1,250 and 1400. A quarter of the last two sets had goals. One failed, seed 1228 with goals, where the checker did not know that a stopped job explains a late report as `skipped` |
| The 24 large Spin instances | All hold, and each search was complete. The model is unchanged |
| `simulate chaos --faults 43 --forge`, at `71ddc3f`, before these fixes | 24,075 jobs, 3 restores and 6 lone disks. None of 42 rules was broken, and no forgery was missed |

## Seed 897: a 410 before the replicas had recovered

Of 10,000 schedules at `dd68bff`, a quarter of them with goals, this one failed. Two of three disks were emptied at once, and only they had had a
job's reports. That loss is outside the promises. But the two replicas said that they lacked the reports while they still waited for an operator, who
might have brought a disk back. So the client was told 410 too soon. A replica now says so only once it votes, and the answer until then is 503.
The seed passes, with the checker unchanged. The other 9,999 were not run again.
