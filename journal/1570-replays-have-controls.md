# Replays were compared with scores that were out of date

**Found by** an independent test of workers, run by a model. All three came with [1561](1561-probation-replays-the-convicting-job.md).

| Script, after `workers8-` | How it showed | Cause |
|---|---|---|
| `stale-exhibit-frees-broken` | The model behind the job improved, and a worker that was still broken was freed | Its replays were ranked among the exhibit's old scores |
| `stale-exhibit-keeps-mended` | The model was retired, and scored 0 everywhere. A mended worker stayed out | The same |
| `small-jobs-no-replay` | A worker that jobs of 10 shards had convicted passed on another suite | An exhibit needed 8 shards of other workers |

**Fix** (`scheduler/probation.py`). Once a replay differs from the exhibit's score, a sound worker that may run that job runs each shard after it. The replays are ranked among those controls.
The convicted worker goes first, so a job that now hangs or crashes takes no sound worker's slot. An exhibit may be of any size, since its shards are run 20 times in all. One under 8 shards frees nobody by itself.

On the way, a model found that a worker whose group ended in the midst of its trials was never dealt a replay. It is now.

**Tried.** Letting controls alone free a worker whose group is gone. Their luck is shared by all of its replays: one that passed 35% for 50% was freed in up to 5% of 600 simulated rounds, and 11% with single rollouts.
So a replay alone must now give exactly the exhibit's scores. Otherwise it is only a further test, after the open jobs' trials.

These are 8 runs each on 8 workers, in virtual time, with 20 unseeded rollouts a shard that pass half of the time. The figures are workers that were back after 400 s of a job with other `params`.

| The worker | Passed none: before, now | Passed 35% | Passed 44% |
|---|---|---|---|
| Is broken on the first job only | 0, 0 | 0, 0 | 4, 3 |
| Is mended | 8, 8 | 8, 8 | 6, 7 |
| Median seconds until the mended one is back | 51, 91 | 56, 92 | 126, 181 |

**Cost.** That later return, and up to 128 shards a round on sound workers, one at a time. Rollouts that follow their seeds cost neither, once the worker is mended.

**Still open.** A job that now scores 0 everywhere shows nothing, so other suites decide, as for one that cannot be run. The two histories are in 1561.
A mended worker whose group is gone needs `clear` if its rollouts ignore their seeds, as in 0.8.0.

**Test:** `tests/scheduler/test_probation.py`.
