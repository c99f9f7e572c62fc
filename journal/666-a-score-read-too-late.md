# A reused array gave every rollout the last score

**Found by** an independent test of workers, run by a model: `workers-score-read-too-late`.

**How it showed.** Scores of 1, 1, 1 and 0 gave 0.

**Cause.** With `metrics`, the slot kept the object until the shard ended.

**Fix.** Each score is copied as it is given.

**Test:** `tests/worker/test_shard_functions.py`.
