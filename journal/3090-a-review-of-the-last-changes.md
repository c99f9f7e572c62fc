# A review of the last changes before 0.11

A model that wrote none of it read most of the source changes from a177ec27 to 774a8609, for lost data, wrong answers, crashes and breakage beside older nodes. It found one bug.

## A restore from a running cluster's series could lose counted reports

**Cause.** A copy that is made only for late reports now has no counted reports. If the writer saved one after the restore had read the marks, it could follow its job, and was restored as a second job.
The restore then counted the job twice, and failed with a false "without reports". In virtual time, with the first copy's page delayed by 1, 2 or 5 ms, the second decided the job, and no replica got its counted reports.
Delays of 0, 0.5, 10 and 1,000 ms lost nothing. The store always kept them.

**Fix.** `parts.read` remembers the jobs whose counted reports it has found, in 8 bytes each, and marks such a copy. `copying.load` restores those after every other page has ended.
Dropping the copy would be simpler, but after a merge of parts it may be the only one with the newest late reports. Marking it without the wait would have made the loss silent.

**Test:** `tests/backup/test_live_restore.py`.

## What showed nothing

| Suspicion | Check |
|---|---|
| A repair in parts loses rows or names | 80 random cases with rivals, six sources, and one or three metrics. Both sides grew during the copy, or the donor rewrote its chain. Rows, names and tags were exact |
| A read in pages misses rows | 25 random cases with single rollouts' cells, and each batch on two replicas of three. In half, one replica failed each page. All were exact |
| An older node cannot decode the new fields | The real 0.9 and 0.10 decoded `Fetch`, `FetchItems`, `FetchedItems` and `Export`, and 0.10 also `ExportOpen` and `Paces` |
| Cheaper pooling changed an answer | 6,000 hostile or brittle jobs and 300 comparisons were the same as at a177ec27 |
| Odd draws crash the comparison of small jobs | 13,555 reviews, with draws of no length and workers that finish nothing, gave no error or warning |

These were only read: the pruning of names, the coverage tie, resends to closed jobs, and the accepting of connections. A source's key is its hash, so pruning could lose a name but never swap two.
Each path that merges rows adds their names first.

**Not tested:** an urgent letter can overtake an earlier one about the same attempt.
