# Files did not say who ran each rollout

**Found.** Script `figures-files-miss-shared-workers`, from an independent test of the figures, run by a model.

**How it showed.** Two broken workers of twenty counted in full in a file, so a worse model passed.

**Cause.** A file's shared shards had no `ran_by`, so workers were not compared within tasks.

**Fix.** They have it, with each rollout's score. A sender cannot set `ran_by`, so `report` sends such shards as single rollouts, where the job takes those.

**Test.** `tests/analysis/test_unlike_sides.py`.
