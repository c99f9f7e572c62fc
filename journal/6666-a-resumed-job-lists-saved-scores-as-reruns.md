# A resumed job lists its saved scores as reruns

An independent test of the operator's tools, run by a model, found this on 0.16.0. The script is `ops-resume-marks-saved-scores-as-reruns`.

## How it showed

A job with `max_rollouts_per_shard` lacked one rollout of each shard's 20 when every disk was lost. The resumed job ran 50 rollouts, listed all 1,000 as reruns, and had an interval of 0 to 1. With `rollouts_per_shard` it listed 50, and had 0.44 to 0.58.

## The cause

`interrupted._close` marks single rollouts only if the spec plans them. Otherwise it marks the whole shard as failed.

## The fix

Single rollouts are marked under `max_rollouts_per_shard` too.

The test is `test_an_interrupted_jobs_saved_scores_stay_first_draws_under_max_rollouts` in `tests/backup/test_resumed_jobs.py`.
