# `unscored` when the reporter does not know the first metric

**Choice: the reporter says which metric it counted, and the node that takes the batch recounts for the job's first.**

## The problem

A report's `unscored` is of the job's first metric. `report_scores` never sees the spec, and took a dict's first key. Of five rollouts with four costs
and one pass, `{"cost": ..., "pass": ...}` gave an `unscored` of 1, not 4. Every metric's coverage was then too high: 100% for `cost`, not 80%.
The manual warned of it, which mended nothing.

| Option | Why not |
|---|---|
| A count that suits any first metric | There is none. The service infers the rollouts from `n + unscored` |
| The reporter reads the spec | A token with only `report` may not. Reports are also spooled before their job exists |
| Raise when the metrics' counts differ | It drops paid rollouts, in programs that work today |
| A flag in the row, read by replicas | A new stored format, and older replicas would read it as a huge count |
| One more field in the SDK's message and spool (chosen) | Such a batch costs a task, a copy, and a look-up of each job, which is cached while the job is open. We did not time it |

Rows reach replicas as before, so nothing stored changes. An older node ignores the field, and counts as it did. A batch of plain numbers never takes this path.

Our first plan was to mark only reports whose metrics' counts differ. But the first metric may be in none of a shard's dicts, so every report of dicts is marked.
Rows of a job that is not found are refused there and then. Passed on, they could meet the job just as it is accepted, and be saved with the wrong count.
