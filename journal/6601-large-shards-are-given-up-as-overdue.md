# A job with no shard size gives up its largest shards

Found by an independent test of the core under faults and load, run by a model, on 0.16.0.

## How it showed

A shard function on eight real workers gave 5 scores for most of 3,000 shards, and 600 harder ones for four, which took longer. The job stopped those four as overdue.
It was final at 0.657 [0.639, 0.674], and the mean of its rollouts is 0.579. With a `min_coverage` of 1 it waited, and gave 0.579.

## The cause

`endgame._can_spare` counts rows, and such a job has one row for each shard. So it takes a running shard to weigh as much as any other, though the estimate weighs shards by their rollouts, and a long shard is likely a large one.

[A test](../tests/scheduler/test_waits.py) failed before the fix.

**Fix.** A shard function's job with no size waits for all of its shards, unless each shard weighs alike. So its slowest shard now sets its time.
