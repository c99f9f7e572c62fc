# Closing jobs of single rollouts with lost draws

**Problem.** Entry 2513 timed the pooling of whole reports. A lab's jobs are single rollouts, a tenth of them preempted, and nobody had timed their close. With 50,000 shards of 20 it took 3.3 s of CPU,
where the lab's worst job may take 3 s in all. Over half was the fold. Pickling the job for its helper process also held the reducer for 0.5 s. That was the worst gap, so it came before the 0.6 ms.

## What each change gains

These are profiled times for that job, on a busy machine where like runs differed by half. No result changed by a bit: the benchmark's digests are equal, and so were the old and new folds of 4,000 random jobs.

| Change | Before | After |
|---|---|---|
| Workers are numbered and sorted once for the job, and not in each of 31 parts (`crews.py`) | 1.07 s | 0.26 s |
| Each shard's provenance is built from columns | 0.88 | 0.28 |
| Exact sums by cutting off leading bits twice, in place of `math.fsum` on each row | 0.16 | under 0.04 |
| The chain's two loops run in `_chain.c`. Heirs are found once, and U's two slopes share one flow | 0.80 | 0.20 |
| Sources go to the helper as one MessagePack value, and not pickled one by one | 0.50 in the reducer | 0.05 |

Stable sorts of nearly ordered keys, and a helper that collects no garbage, were not timed alone. `_chain.c` is the only native pass, since those loops cannot be vectorised. The client keeps them in Python, and a test compares the bits.

| ms of CPU, run side by side with 0.10.0 | 0.10.0 | Now |
|---|---|---|
| 2,000 reports: the quickest call in each of three runs | 0.72, 0.73, 0.74 | 0.69, 0.81, 1.06 |
| With three liars, whose typed precisions are now tested once | 1.41, 1.42, 1.44 | 1.20, 1.44, 2.11 |
| With lost draws | 12.6, 12.8, 15.9 | 10.8, 16.5, 17.0 |
| 40,000 single rollouts | 75, 79, 91 | 57, 62, 68 |
| 40,000, four a shard: the median call | 250, 276, 332 | 136, 175, 216 |
| 1,000,000 | 3,657, 4,347 | 1,878, 1,931, 2,061 |
| 1,000,000, each on any of 5,000 workers | 4,501, 6,693 | 2,608, 3,395 |

The first three rows show no gain beyond the noise. No quiet machine was free.

## What is missed

- **The worst job's 3 s.** `python benchmarks/single_rollouts.py 1 1000000 preempted` took 2.9, 3.6, 5.0 and 5.5 s from the last rollout to the result, with three nodes on four cores of that machine.
  The helper used about 2.1 s of its own and 1.2 to 1.6 s in the kernel, which we take for the first touch of its 640 MB. Keeping freed memory, and huge pages on or off, changed nothing clear.
  What is left is flat, and a third of it makes a Python object for each shard and reads it back. A fold straight into the estimator's columns would remove that, but reruns and goals read those objects too. It was not tried.
  So a million rollouts in 250,000 shards still take 3 s of CPU, and in a million shards 8 s.
- **0.6 ms for 2,000 reports.** A call makes about 1,000 calls of Python and numpy. Outside numpy's sums, no function has over 4% of the time by itself. Reaching the target would take a native twin of most steps.
- `costs.pooling_s` is three to five times too low for such jobs. Raising it would send more of them to a helper that takes 0.3 s to start, so it was left.

## The statistics, again

On estimator 10, with 400 fresh jobs each: `benchmarks.small_samples --seed 2815` covered 95.8% or more in all 20 cases, and `benchmarks.record pairs 400 281000` covered 96.2% or more in all 20 that have a record.
The table in `docs/internals/lost-draws.md` was run again. Its widths grew most for single costs with three tenths preempted, from 1.56 to 1.92 on the same 60 jobs. They now get E, which leaves more weight unknown.
