# Probation was passed on another suite, or never began

**Found by** independent tests of workers, run by a model. [1285](1285-probation-on-another-suite.md) (`workers3-probation-on-other-suite`) and 1297 (`workers5-probation-never-in-small-groups`) left these cases open.

**How it showed.** A worker that scored one suite 0 passed its trials on a job with other `params`. A mended worker stayed out once its group was renamed, dropped or small.

**Cause.** Trials came only from open jobs, and nothing says whether those are of the suite that convicted.

**Fix** (`scheduler/probation.py`). From format 7 a verdict has an exhibit: the convicting job, a digest of its `params`, and up to 128 shards of that block with the others' scores.
A worker that passes on other `params` then replays those shards, and a new scheduler reads the closed job's spec for that. The replay also frees a worker whose group is not run.
The exhibit is a fixed sample, so its luck would decide a long replay. Each shard is therefore run once, or 20 in all. A replay that ends undecided leaves the matter to the open jobs' trials.

These are 12 runs each on 8 workers, in virtual time, with 20 unseeded rollouts a shard that pass half of the time. The figures are workers that were back after 400 s of a job with other `params`.

| The worker | Passed none: before, now | Passed 35% | Passed 44% |
|---|---|---|---|
| Is broken on the first job only | 12, 0 | 12, 0 | 12, 4 |
| Is broken on every job | 0, 0 | 0, 0 | 0, 0 |
| Is mended | 12, 12 | 12, 12 | 12, 10 (12 after 1,900 s) |
| Is mended, and its group is gone | 0, 12 | 0, 11 | 0, 0 |
| Is broken on the first job only, and its group is gone | 0, 0 | 0, 0 | 0, 0 |

**Cost.** With other `params`, a mended worker returned after a median of 51 s in place of 29. Shards of a closed job are run again, and do not count.
If that job now gives wrong scores on every machine, only `clear` frees the worker.

**Still open.** The last column. A verdict of an earlier release has no exhibit. And if the convicting job can no longer be run, another suite frees the worker.
Two histories: that job's checkpoint is gone, and the next job is another suite, or the same with a new checkpoint. Keeping the worker out in both would end probation for most teams.

**Test:** `tests/scheduler/test_probation.py`, and `tests/worker/test_reputation.py` on real nodes. Open cases are in `tests/known_issues/test_workers.py`.
