# Restoring a million results, and what a continuous backup costs

**Problem.** Two goals of [2250](2250-continuous-backups.md) were missed: a million results restored in 5 minutes, and a cost under 5%. **The first is now met, and the second is not.**

## The restore

**Roofline.** Three reducers on four cores each hold every job, and each has one event loop. So 5 minutes allow 300 µs a job, and a reducer took 343.
The disks take 10.6 kB a job in all, or 35 MB/s, and are no limit. Writing the archive was 11% of a reducer's profile, so the floor is about 40 µs a job, or 40 s.

| Cause | Share of a profile | Change |
|---|---|---|
| Each replica asked the others for every job's counted reports, though they had expired | About 11% of a reducer | It no longer asks |
| A task, a call and a timer for each job. Two jobs in three were passed on to their first replica, and sent back | About 8%, and part of the messages' 24% | A job goes to its first replica, and up to 250 share one wait. Any that fails takes the old way |
| Each row's checksums were computed again, to learn a constant length | 11% of the command | A constant |
| A TLS handshake for each call | Not measured | Connections are kept |

These were timed only together, with pages of 2,000 and three in flight, in place of 1,000 and six. The jobs had no reports.

| On four cores | Before | After |
|---|---|---|
| A million, once each, from one series that the earlier code wrote. The machine's load average was 20 to 57 | 523 s | 223 s |
| CPU of a reducer in that run, a job | 343 µs | 187 µs |
| 150,000, in turn, on a machine whose other cores ran the loads below | 73†, 63, 57 s | 34, 38, 29 s |

† The machine's cores waited 464 s for their host.

The machine matters as much as the code: when it was idle, the earlier code restored 100,000 in 24 s, and when busy, in 52 s.

A restore is still five times its floor. The rest is one round of Paxos for each job, with a flat profile. Two ways round that were not built. Writing straight into the archives
lets a submit make another job under the id, unless the ids are first reserved durably, which is the round itself. One round for a whole page needs a new log record, and a change to recovery and the proofs.

## The cost

Under `tenfold`, the shipper took 2.7 ms a job, and the rest of the cluster 41. **Roofline:** a job's 52 kB must be decompressed (89 µs) and digested (104 µs), sent and written.
That is about 0.5 ms, or 1%.

| Cause | Evidence | Change |
|---|---|---|
| A whole job was copied and checked again in each round in which it got a late report | 90 kB stored for each job of 55 kB, after only 40 s | Such a copy leaves the counted reports out. It waits one round, which the age counts, as it does for young open jobs |
| Late reports were read and hashed a job at a time | 83 µs for each tag | A page at a time |
| Each part was built in new memory | 13% of the shipper, and then 2% | It keeps freed memory |
| Replicas were listed one after another, so their late reports differed, and had to be merged | 16% of the shipper | They are listed together |
| Parts of 8 to 16 MiB were merged, and so checked and written twice | 16% | They stay. At such rates the store has up to four times the objects, until their reports expire |
| Two replicas sent each open row | Open jobs were 22% | The second leaves out the rows for which it has the first one's hash |

The last three shares are from a profile with the first three changes in. No checksum or digest was dropped. Skipping the decoding of workers' names would save perhaps 0.1 ms a job, but is a check of sorts.

Two clusters of six reducers on six cores ran side by side, one with a backup and one without, on sides drawn at random. The commits took turns.
The load was `benchmarks/continuous_backup.py cost --simulate "tenfold --rate 100 --jobs 1000 --duration 75 --audit-share 0.03"`. Every gate passed.

| | CPU without and with, s | More | The shipper's, s | Store, MB | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| Before† | 367, 386 | 5.1% | 16.5 | 548 | 251, 294 | 990, 1,465 |
| Before | 366, 403 | 10.1% | 19.3 | 728 | 159, 168 | 270, 297 |
| Before | 362, 393 | 8.6% | 19.0 | 744 | 158, 171 | 325, 440 |
| After | 363, 392 | 7.9% | 12.6 | 491 | 156, 172 | 242, 354 |
| After | 378, 398 | 5.4% | 12.8 | 491 | 169, 178 | 364, 369 |
| After | 339, 365 | 7.7% | 11.5 | 489 | 150, 164 | 230, 370 |

So the shipper takes a third less, but **the cost is 5 to 8%, and latency did not improve.** The shipper works in bursts on the reducers' cores, which may be why.
Late reports reach their full rate only after 200 s, so a longer run should cost more, and more so before. `staggered` was not timed again.

What is left is 3.4% in the shipper, 1% in the supervisors that relay, and 1 to 4% in the reducers, where the largest item is reading each job's whole chain of late reports again.
Shipping only the new late records would remove that. It needs a new format of series, which 0.10 could not restore.
