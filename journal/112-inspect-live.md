# One number from an Inspect run, live and from its log

## Problem

A team's own glue between Inspect and a job gave 0.603 where the run's log gave 0.608. Two pieces of code turned
samples into reports, and they treated a lost epoch differently.

## Options

| Option | Verdict |
|---|---|
| A hook that an environment variable turns on | The shortest line. But Inspect's hooks are not given the dataset, so the groups are unknown when the job must be submitted. |
| A shard function that loads whatever task a job's `params` name | Breaks the worker's promise to run no other code. |
| A call in place of `inspect_ai.eval`, and a shard function that the team makes of its own task | Chosen. |

Both hand Inspect's samples to the reader of logs, so there is one conversion. The plan of shards comes from that reader too,
run on the header of an evaluation of no samples.

A shard is reported early only once every epoch has a score, since Inspect may retry the others and a shard counts once. The
rest are sent from the finished log. That also covers reducers such as `max`, which we do not rewrite.

## Costs

On a worker each shard is an evaluation of its own: 0.14 s with no model, after 1.9 s for the first, and one log file. Reports
from workers carry no sample key, so they pair by shard; the numbering is the log's.
