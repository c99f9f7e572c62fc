# A series drops a job's pieces only once a result covers them

**How it showed.** All three disks of real nodes were put back from copies, and the cluster went on with no command. A job closed with 2 of its 4 reports, and the writer dropped the others. A job whose id was submitted again could not be restored at all.

**Cause.** The writer and `restore` knew a job by its key, and took any result with that key for the whole of it. Only an operator's command made them doubt that ([4106](4106-a-series-erased-forgotten-reports.md), [4502](4502-an-old-disk-that-needed-no-accept-loss.md)).

## When pieces may go

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Keep every job's pieces until they expire | Each long job is stored twice for 90 days, and every new writer reads all packs. |
| Keep those that were open at any restart | The same, for every job that is open in a rolling restart. |
| Compare each result with its pieces | It reads each long job back from the store, in rounds in which nothing has happened. |
| Compare only where a disk could have gone back | Chosen. |

A disk is not swapped under a running reducer. So a writer that saw a job from its first piece, with one map and one run of each reducer, need not compare. A test shows that it then reads no result. Any other job is compared, in at most a tenth of the writer's time.
A result covers its pieces if it has each score as a counted or late report or has made it void, and has each redo, and each failure and lost draw of a shard that is not whole. A wrong "no" only keeps the pieces until they expire.
A result waits one round, since the next survey shows a restart from just before it.

## A job is its id and its nonce

A job whose id is taken comes back as `JOB-restored-HASH`. Giving its reports to the id's new holder would mix two jobs, perhaps of two teams. The hash follows from the job, so a restore can be repeated.
A backup file still only names such a job. It has one job for each id, so a new cluster can take it whole.

## The same mistake elsewhere

- A closed job whose id was used again was named and left out, even by a restore into a new cluster.
- Of a job that closed twice, compaction dropped the second result with its reports.
- Deleting a job erased the pieces of any other with its id.
- A result that was saved without its counted reports ended the job's pieces.
- With no command, nothing dated the loss. So a top-up did not mark the draws that had run again before the restore. It now dates the loss by the last score that the cluster lacks. After two such losses it marks only the second one's.

**Left open.** A deletion names the new id, so the series keeps the job under its old one.

**Tests.** `tests/backup/test_gone_back.py` on real nodes, and `test_retiring.py`.
