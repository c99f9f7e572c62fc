# Summaries count scores that are outside the range

Found by an independent test of the core under faults and load, run by a model, on 0.16.0.

## How it showed

A task gave -1 for 5% of its rollouts, and passed 80% of the rest, in jobs whose `value_range` was 0 to 1. A shard function's job with no size gave 0.711 [0.694, 0.726], with no error.
A job of 2,000,100 rollouts gave 0.714 [0.684, 0.728]. Jobs that keep each rollout listed those scores as errors, ran them again, and gave 0.79 and 0.80.

## The cause

Only the leader checks a range, in `scores.fail_unfit`, and it hears only a summary's mean. A `Brief` has no range, so a worker cannot check the scores that it sums.

[A test](../tests/scheduler/test_summed_ranges.py) failed before the fix.

**Fix.** Such a job's brief has its ranges. A block tries the rollout again, and a shard function's worker sends the score itself, which the leader refuses as in any job. A worker of 0.16 still counts it.
