# A cut worker's scores counted in the shards that it took over whole

**Found** by an independent test of the figures, run by a model, which only read it. [3441](3441-a-named-workers-rollouts-in-other-shards.md) had mended the interval.

**How it showed.** A shard is charged to the worker that it was dealt to. If a broken worker then ran all of it, its scores counted although it was cut and named. The estimate was up to 3.5 standard errors off.

**Cause.** A cut moves a shard to the mean of its other rollouts, and these had none. Only a convicted owner's shard was dropped.

**Fix.** Such a shard is dropped, and its owner is not blamed. A report that is timed whole and stands in for a draw that was cut short stays, and is censored at that draw's age. Dropping it would lose a slow outcome.

These are the mean errors of 12 jobs with a true 0.7, where one worker of eight scores 0. A standard error is about 0.016. Each cell has 0.14's rule and then now.

| Rollouts a shard | Three shards in ten move before they start | Preempted, and passes are slow | Preempted, and failures are slow |
|---|---|---|---|
| 1 | -0.055, -0.002 | -0.050, -0.002 | -0.012, -0.002 |
| 2 | -0.052, -0.006 | -0.022, -0.003 | -0.008, +0.005 |
| 4 | -0.049, -0.001 | -0.010, -0.001 | -0.006, 0.000 |

**What failed.** Leaving the stand-ins of one rollout alone kept the -0.050: a broken worker's long stand-ins pass for heirs. And with the old bound, one report that tipped the worker into being cut moved the estimate by 2.2 times `clip_bound`. The bound now allows for those shards, and held in 100 such jobs.

**Cost.** In jobs with such a worker, `clip_bound` grew up to threefold. It is unchanged in the sound jobs that we ran. A dropped shard of several rollouts takes its lost draw with it, which is the +0.005.

**Test.** The tests of `taken_over`, and of the bound, in `tests/pooling/test_replaced_workers.py`.
