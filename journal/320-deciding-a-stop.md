# Deciding a stop

**Choice: a stop is a function of the sealed reports. A replica's own reading only says when to seal.**

## The problem

Every job ran all of its rollouts. A stop must be as durable as any result, and must not depend on which node saw
which report first.

## Options

| Option | For | Against |
|---|---|---|
| The scheduler decides, and closes the job | Little code | A job with no task could not stop, and `verify` could not recompute it |
| A register for each look | Each look is decided once | Nine more rounds a job, and a change to the protocol |
| Seal as ever, and pool to the first look that meets the goal | No new message or record. If the merged reports miss the goal, the seal is lifted as for `inferred` | A job that holds every report still stops at its first look that meets the goal, and the rest are `unused` |

The third was built; the others were only argued. Its cost buys something: the same reports give the same verdict whatever was
in flight. Timing still matters in one way. A look may be read with 98% of its shards, and then its interval is wider than
it would have been a moment later.

A baseline's scores are copied into the spec at acceptance. So replicas need no other job to decide, and the verdict can be
verified after the baseline's reports expire. Every read of the job carries them, hence the limit of 100,000 shards.

## What went wrong on the way

- A closed job took any shard that was not `missing` for counted. A report for a skipped shard would have been told "saved", and
  dropped. Skipped shards are now late, and `from_job` takes them.
- The SDK's `from_job` copied the goal, so the new job would have stopped again at once. It no longer copies the goal of a job that stopped.
- A replica went through every shard's place at each batch. It now reads at most the 20,000 that an early look can use.

## Evidence

- Real processes: each of three nodes was killed just as 12 jobs' looks became whole. All 36 gave the calm run's `stop` and interval.
- `simulate chaos --light`, 8 faults: 15 of 874 jobs stopped, no rule broke, and all 12 new forgeries were caught.
- The seeded simulation with goals, seeds 100 to 399: 2 schedules failed, since `explain` called a skipped shard with a late report
  `skipped`. With that mended, none failed, and 103 jobs stopped. Seeds 0 to 99 are a test.
- 600 random specs with odd reports: the replica's reading, the result, `verify` and `compare` agreed.

## Not done

- The Spin model is unchanged: a goal is one more reason for a job to be due.
- The seeded simulation has only goals of width, on looks from 4 shards.
- No timing of a cluster with many goals. Every replica pools each look that changes, on its event loop, at most every 50 ms.
- A 0.4 SDK does not know `closed_by: "stopped"`, so it should fail to read such a result. That was not tried.
