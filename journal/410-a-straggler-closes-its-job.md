# A straggler closes its job

## The problem

`skewed --close expect` had a p99 of 132 ms against a target of 60. [330](330-a-flat-profile.md) guessed at the drain, and was right.

A job of 50 to about 300 shards with two or more on slow workers is under `min_coverage` when its team closes it. The report that gave
it its minimum came up to 45 s later, and the job then waited 120 ms more for reports in flight. By the load's schedule, that is 55, 14
and 25 of 2,000 jobs on three seeds, so it decides p99. In a run, the 17 slowest of 800 jobs were all of this kind.

## Options

The drain is there for a team that expects too little, such as `expect=0` in the midst of its map phase.

| Option | Outcome |
|---|---|
| Close once the expected shards are in and the minimum is met | Such a team's job would be cut at 98%, with the rest on its way |
| A shorter drain | It must outlast a round of batching and a skipped one, 95 ms |
| **No drain after a report that came alone,** over 120 ms after the one before, the `close`, and any fault | Chosen |

The price is a shard that comes within 120 ms after such a straggler. The schedules have one in those 94 jobs. It is never an expected
shard, and it is kept as a late report. A job closes only with its minimum, as before, so none can become incomplete.

## What it gained

`clippool simulate skewed --close expect --rounds 4 --seed 1 --reducers 1`, with the cluster and the load on the same 4 cores and the
data in memory. One run each, and other changes of this release lie between them.

| | Before | After |
|---|---|---|
| The 21 jobs that waited for a straggler | 128 to 208 ms | 20 took 7 to 37 ms. One, whose last two came 90 ms apart, drained |
| p99 of all 800 | 138 ms | 87 ms |
| Reports refused as `closed` | 2,432 | 2,432 |

## Left

On those crowded cores, receipts alone had a p99 of 79 ms, so this run cannot show 60. Also, the jobs of 100,000 and 22,000 shards are
exactly 1% of `skewed`. They took 90 to 193 and 56 to 87 ms, so p99 is at best the quickest close of 22,000 shards.
