# A job's late reports were read whole, with many copies, several times at once

**Found by** an independent test of limits, run by a model: `bounds5-late-reports-read-whole`.

**How it showed.** With 420 MB of late reports in one job, a restart took 4.4 to 6.6 GB in each reducer. A read of one shard took 15 s and 3.9 GB.

**Cause.** Ranking and hashing each copied all the rows several times. A read of one shard fetched all from each replica, and reads ran side by side.

**Fix.** Rows are ranked and hashed in slices, and are not copied out of their record. `Fetch` names the shard, in a last field that earlier releases ignore.
The answer also has the earliest row, which shows whether a restore has stored them. A chain with a hole is still read whole, to judge the damage.
Readers of one job share a read that begins after they ask, and exports for repair take turns.

| One run each | Largest reducer | Time |
|---|---|---|
| 8 reads of a shard at once | 329 MB | 0.9 s |
| The restart, before exports took turns | 2,887 MB | 15 s |
| The restart | 1,480 MB | 11 s |

**Still open.** A second restart took 1,902 MB, and the script allows 1,500. Repair copies all of a job's late reports for one that differs, and stores them as one record, which a read of one shard then loads whole. A `from_job` also reads all from each replica.
Comparing parts of a job needs a new message. That was not tried.

**Test:** `tests/reducer/test_late_reads.py`. The open case is in `tests/known_issues/test_bounds.py`.
