# Summaries ahead, or one pass at the close

**The problem.** Once [the seal copies nothing](5320-sealing-by-reference.md), the fold and the estimator are two thirds of a close. Much of that is work within single shards, which could be done as each completes.

`experiments/summaries_ahead.py` keeps all of that work and closes the job again from it, with the same bytes in the result. It flatters summaries, since it also keeps the sums over workers and the tests of clocks.
These are medians in ms, taken in turn on one core of a machine with a load of about 70.

| Job | From the rows | From summaries | Summarizing three shards | All, in 20 batches | Bytes a rollout |
|---|---|---|---|---|---|
| 40,000, any worker runs each | 11.6 | 5.1 | 1.5 | 39 | 223 |
| 40,000, a worker a shard | 9.0 | 4.4 | 1.9 | 42 | 127 |
| With three broken workers | 26.6 | 17.9 | 2.0 | 49 | 285 |
| 8 metrics, 50 groups | 69 | 57 | 3.5, for 50 | 96 | 535 |
| 1,000,000 | 436 | 139 | 7.5 | 372 | 276 |

**We kept the one pass.** Summaries would take a burst's job from about 20 ms to 14, and its last shard would give 1.5 of those back. That reaches no goal that is missed now, but for the close of a million.

- Made by the estimator's own code, they more than double the memory of the replica that keeps them, whose whole limit is 130 bytes a rollout. They also triple the estimator's total work.
- Compact ones, made in C, would be a second estimator. They would still need the first for each job that cuts a worker, since a cut changes every shard's weights. The sums over workers would also change bits.

## What the one pass gained

No result changed by a bit, on 160 random jobs and ten large ones. The figures are the best of many runs, old and new at once on one core.

| Change | 40,000 | A worker a shard | 3 broken | 8 metrics | 1,000,000 |
|---|---|---|---|---|---|
| Before | 12.4 | 9.4 | 32.3 | 87 | 413 |
| Metrics share each task's weights, flow and tails, and the passes below | 11.2 | 7.9 | 26.7 | 67 | 345 |

| µs for one pass over 40,000 | Before | After |
|---|---|---|
| Ranks within shards, in the widest vectors that the processor has | 277 | 132 |
| The order within shards, likewise | 171 | 88 |
| A sum by worker, with no search for runs | 36 | 19 |
| The greatest in each shard, kept in a register | 54 | 26 |

Working in place then cut the peak for a million from 406 MB to 318, and gained no time that we could measure. The passes ran clean under the address and undefined-behaviour sanitizers, with wrong arguments too.

## The bursts, before and after

Both had the load of [5320](5320-sealing-by-reference.md). "Before" is the code with the old seal, in which a team's rollouts were cells. The first three rows ran in turn.

| p99 in seconds, and ms of CPU a job | Before | After |
|---|---|---|
| A team's rollouts | 1.59, 0.95, 1.32; 68, 39, 54 | 0.39, 0.45, 0.35; 19, 22, 17 |
| The same scores as whole shards | 0.10, 0.19; 2.8, 5.3 | 0.09, 0.13; 3.2, 3.8 |
| Any worker runs each rollout | 1.17, 0.98, 0.98; 49, 40, 53 | 0.47, 0.43, 0.48; 25, 22, 25 |
| With three broken workers | 1.46; 74 | 0.82; 41 |
| 8 metrics, 50 groups | 2.73; 132 | 1.96; 107 |
| One job alone, at the median | 0.042 | 0.026 |
| A goal that no look meets, with 20 jobs | | 1.2; 142 |

## What stands in the way of 0.09 s

That allows 5 ms a job. Whole shards take 3, and a job of 400 rollouts spends 3.6 in the estimator's calls alone. No line of it has over 3% of the time at 40,000.
So the goal needs both summaries and the steps between shards in C, which is the whole correction for age written twice.

A job with a goal pools every look up to its stop, so one that misses its goal costs about five times as much. Its replicas have read those looks already, but keep only whether each was met.
