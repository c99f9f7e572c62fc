# Backing up late reports in bulk

**The problem.** A continuous backup cost 5 to 8% in 75 s of `tenfold` ([3030](3030-a-million-results-and-a-backups-cost.md)), where the goal is under 5%. A job there gets about 20 late reports over 200 s,
and was read, checked and written again every other round meanwhile. **The goal was met in one run of 385 s, and missed in three of 75 s.**

## The change

A reducer now sends its new late records as they lie in its segment, in one read. The writer keeps one record for each tag, and stores them as one object a round, a *tail*. No code runs for each record.
A job is copied once its oldest tail is 5 minutes old, with all the old checks of quorums and losses, and its tails then go. A replica in doubt sends no records, so its jobs are copied at once.
A new writer takes on the tails, since copying all their jobs first would raise the age. Late reports no longer wait a round.

Release 0.11 would overlook the tails. So they begin only at format 10, and the series then has an object that earlier releases refuse.

## Figures

Two clusters of six reducers on six quiet cores ran side by side, and took turns to have the backup. The load was that of 3030, at 100 jobs a second. Every gate passed.

| Length | CPU without and with, s | More | The shipper's, s | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 75 s | 391, 414 | 5.9% | 15.0 | 167, 176 | 455, 387 |
| 75 s | 372, 395 | 6.2% | 13.0 | 160, 165 | 254, 266 |
| 75 s | 360, 382 | 6.1% | 12.4 | 157, 159 | 370, 245 |
| 385 s | 1,868, 1,955 | 4.7% | 71.0 | 172, 185 | 379, 468 |

In the long run's last 70 s, when tails had begun to fall due, the cores with the backup were 4.4% busier. The reducers' share was 0 in that run and 1 to 2% in the others, which may be luck.

**In 75 s the shipper takes no less than before,** when it took 11.5 to 12.8 s. We had guessed that late reports were most of it, but by then few have come.
The earlier code was not run for 385 s. Side by side for 230 s at 10 jobs a second, its shipper took 10.6 s and the new one 7.2. Both of those runs were short of CPU and failed their gates, so that is only a hint.

## What did not help, and what is left

| Trial, on 2,000 stored jobs | The shipper's CPU, s | The supervisors' |
|---|---|---|
| As it is | 1.21, 1.15, 1.08 | 0.82, 0.71, 0.62 |
| Fewer copies in each call (`experiments/backup_link_without_copies.patch`) | 1.26, 1.10, 1.08 | 0.85, 0.56, 0.65 |
| The same, with pages of 1 MiB | 1.37, 1.30, 1.45 | 1.00, 0.70, 0.66 |

In a profile of the shipper, checking each job's digest is 27%, open jobs are 10%, and writing is 10%. Much of the rest is TLS and sockets.
Dropping the digest would save about one point, but a wrong copy would then be found only when the cluster might be gone. Letting open jobs wait two rounds would spare `tenfold`'s jobs of 10 s, and no longer ones. We did neither.

**Not adopted.** It adds a stored format that every later release would have to read, and its gain over the earlier code is not shown. `experiments/backup_tails.patch` has it, with its tests.
Three long runs of each would decide.
