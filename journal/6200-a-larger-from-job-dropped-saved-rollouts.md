# A larger `from_job` dropped saved rollouts

**Found by** an independent test of the table of draws, run by a model (`rows-larger-from-job-drops-saved-rollouts`).

**How it showed.** A job of 200 shards of 10,000 rollouts was cancelled with over 100,000 saved. Its `from_job` of 201 shards had none of them.

**Cause.** Past 2,000,000 rollouts a row stands for a block, and the blocks' size depends on the number of shards. When it changed, only complete shards were kept.

**Fix.** If an unfinished shard has saved rollouts, the new job keeps the old one's rows, which its spec records as `rows_per_shard`. It may then have up to 4,000,000, twice as many as any other job.
Beyond that, or while a node of 0.16 remains, it is refused, and told to finish the job at its own size first, which loses nothing.
Rows are now inherited first and reblocked after, so `without_workers` keeps the lost draws and the other workers' scores, which was a known issue.

**What failed.** The first fix summed the saved rollouts into the new blocks, and left the rest of a partly saved block unscored. It assumed that a shard's saved rollouts lie together, so that there would be few such blocks.
It passed the script and the property test. But run to its end on a real cluster, the job had 45,811 to 49,249 rollouts unscored in three runs, and stayed open below its `min_coverage`.
The property now also says that every rollout which was not saved will run. That code is in `experiments/summed_reblocking.patch`.

| Other options | Why not |
|---|---|
| Fold unfinished shards into whole reports | Their other rollouts would never run |
| Pack the saved scores into a shard's first blocks | Some indexes would run twice and others never, and an index may name a document |
| Tell a worker which of a block's rollouts to skip | It would need no limit, but changes the grants, the folds and the progress |

**Test.** `tests/scheduler/test_carried_on.py` cancels 200 random jobs, carries them on at other sizes, and checks each shard's figures and each rerun's listing.
It also found that a `seeded` job in blocks dropped its lost draws even after it had proved not to be seeded, since `with_whole_reports` folded it as a seeded job with no task.
