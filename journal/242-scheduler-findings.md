# Four findings in the scheduler, and the rule for shares

## Workers were judged on every metric

Sixty honest machines whose speeds differ by 15% ran ten jobs of 600 shards with a `seconds` metric, in virtual time. Release 0.4.0
convicted 29 in each of five seeds, and stopped there only because it never convicts half. The test was right that they differ. Now
only the first metric and those with `judge` count, and the same five seeds convict nobody. A conviction still voids whole reports.

Evidence that 0.4.0 stored for such a metric would have stayed in the sums for good, since nothing would update it. So a sum counts
only once a job judges on its metric. Dropping the old records was simpler, but every fleet would have started again as new.

## Lost assignments counted against their shard (journal/184)

Six silent attempts gave a shard up. Silence is now a loss only if the worker had spoken of the attempt, or has itself gone quiet. One case
is given away: a shard that kills a whole worker before its first heartbeat, where the worker is back under its name within 5 s, is retried until the deadline.

## A worker was let go just before a close (journal/184)

We expected the cause in the proposer. Reading the code puts it in what a new scheduler is told: that a report on a quorum of disks is saved. That holds only
if each replica had it before it sealed, and a sealed replica still copies from its peers. A replica now says whether it is sealed, and
the scheduler then asks again later. The old seed cannot be replayed on today's messages, so the test stages the seal and not the whole race.

## Failure reasons

The scheduler kept 100 reasons between two notes. It now keeps a mebibyte of them: all of 5,000 short ones, or about 340 of the longest.

## One rule for shares

`share.py` had five ways past a share, and we hoped to delete some. Each was switched off by itself, on 600 random fleets with 1,179 jobs:

| Without | Mean time of a job | Jobs over 400 s | Jobs that list a sound worker as unvouched |
|---|---|---|---|
| nothing | 58.5 s | 23 | 27 |
| a worker's earlier vouching | 61.3 s | 31 | 72 |
| the short wait in an idle fleet | 60.3 s | 27 | 28 |
| the case of a pair | 58.8 s | 23 | 13 |

The pair gains least here, and names more workers. But without it one slow worker of two holds the other back for up to a quarter of the
deadline, and the manual promises otherwise. So none went. They are now one rule, "wait to be vouched for", and one function for the length of that
wait. Every deal and closing time of 400 random fleets is the same before and after.
