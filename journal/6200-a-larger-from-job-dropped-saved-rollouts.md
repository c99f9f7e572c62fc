# A larger `from_job` dropped saved rollouts

**Found by** an independent test of the table of draws, run by a model (`rows-larger-from-job-drops-saved-rollouts`).

**How it showed.** A job of 200 shards of 10,000 rollouts was cancelled with over 100,000 saved. Its `from_job` of 201 shards had none of them.

**Cause.** Past 2,000,000 rollouts a row stands for a block, and the blocks' size depends on the number of shards. When it changed, only complete shards were kept.

**Fix.** `reblocking.py` sums the rows of unfinished shards into the new blocks. An old row that straddles two is split in pieces with its mean, so each shard keeps its count, mean and variance.
A block names all of its workers, and a redo of any of them voids it. Rows are now inherited first and reblocked after, so `without_workers` keeps the lost draws and the other workers' scores, which was a known issue.

| Option | Why not |
|---|---|
| Keep the old job's layout in the new spec | A rollout's number has 21 bits, so it fails once the job doubles |
| Fold unfinished shards into whole reports | Their other rollouts would never run: 15% of the script's job |
| Pack the saved scores into a shard's first blocks | Some indexes would run twice and others never, and an index may name a document |
| Run a partly saved block again | It drops saved scores |

**What it costs.** A block runs whole or not at all, so the unsaved rollouts of a partly saved block stay unscored, and the interval allows them any score. That is at most a block for each rollout that was running at the close.
A job that had a large share of its rollouts in flight can therefore end short of `min_coverage`. `without_shards` runs such shards afresh.

**Test.** `tests/scheduler/test_carried_on.py` cancels 200 random jobs, carries them on at other sizes, and checks each shard's figures and each rerun's listing.
It also found that a `seeded` job in blocks dropped its lost draws even after it had proved not to be seeded, since `with_whole_reports` folded it as a seeded job with no task.
