# A plan and a maximum

**Problem.** `rollouts_per_shard` meant both what each shard was to run and the most that one could. So a report with 1 score of 20 counted as whole, and a job was
final at 0.76 where the truth was 0.41. It is now the plan, and `max_rollouts_per_shard` is the maximum.

## Where the missing scores are counted

| Option | For | Against |
|---|---|---|
| Raise a report's `unscored` as a replica stores it | One line in the native gate, and every reader is right unchanged | It cannot be undone. The likeliest mistake after this upgrade is a plan on uneven shards, and those reports could never be used. Late reports and resends would need the same step |
| **Store what was sent, and add what it lacks on reading** | A `from_job` with the other field rescues the job with no rerun | Each reader must do it: tables, progress, results, `pool`, looks |

One function, `coverage.with_plan`, does it for all of them. Both reproductions now end incomplete, with 5% and 25% of their scores.

An exact plan for each shard was not added to the spec. Only files know one, and `report` checks their parts against the plan in `params` before it sends anything.

## Jobs from before

A flag beside the spec would have had to reach `verify`, `compare`, baselines and every `from_job`. Instead such a job's spec is read as having both fields, which means the
maximum. That is a valid spec in any format, so it can be copied and carried on. The stored bytes do not change. The cost is that an open job shows one more field
on an upgraded node, which the checker's `one_spec` now allows for during an upgrade.

A `from_job` inherits a plan even over HTTP, and even if it gives `null`. Otherwise leaving the field out would have made the short reports whole again.
