# A little partial credit makes the interval ignore the declared range

Found by an independent test of the core under faults and load, run by a model, on 0.16.0. It is not fixed.

## How it showed

Each of 200 jobs on a real cluster had 20 tasks of one rollout, and the range 0 to 1. One task in 20 passed, and the others scored 0 to 0.05. Only 68% of the intervals held the truth of 0.074, and the mean estimate was 0.033.
When failures scored 0, 98% held it, with no bias.

## The cause

`sampling_error._bounds` drops a declared range that is ten times as wide as the kept scores, so the interval allows for no unseen task. The manual does not say so, and gives a declared range as the remedy.
A job that does meet a pass or two cuts them as far reports. Its interval allows for that, but its estimate is low.

[A test](../tests/known_issues/test_loose_ranges.py) is expected to fail.
