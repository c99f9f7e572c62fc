# Estimator version 2: two readings, and a bound that allows for either

## The problem

With nobody lying, 0.3.0 gave 0.800 ± 0.004 for a truth of 0.730 when one of ten interleaved suites was hard and
`worker = shard % 100`. On our 43 honest set-ups (`benchmarks/calibration/setups.py`) its interval covered 0% of
the time on several, and it named honest workers in every job of many more. A hard queue and broken workers give
the same values, so only the ids, or a declaration, can tell them apart.

Figures here are from tuning runs of 40 to 600 jobs a cell. `docs/internals/calibration.md` has the run on fresh seeds.

## What each change gained

| Change | Set-up | Before | After |
|---|---|---|---|
| The interval holds cut workers' reading | Hard queue, mixed ids | covers 0% | 100%, 3.0 times as wide |
| Suites read from ids | Ten interleaved suites | bias 13.8 se | 0.0, nobody named |
| Groups | Hard queue, mixed ids | bias 8.9 se | 0.1, width 1.01 |
| A quota on each worker's part in what is usual | One worker fails 60% of the shards | -76 se, not named | 0.0, named |
| Missing scores in the interval | Slowest 2% missing, tasks hang | covers 0% | 98% |
| The mean by shard as a reading | n set by a time budget | covers 0% | 100% |
| Logarithms, for metrics with no range | Dead sandboxes, tokens vary by task (σ 0.5) | 0% found | 100% (65% at σ 1) |

## How to keep the bound when a pattern can flip the reading

| Option | Bound | Cost |
|---|---|---|
| A pattern statistic with spans of its own | Tight, except near a flip | Counts of distinct workers in every window and remainder, with limits on each. Reasoned, not built |
| Leave the estimate alone and only widen the interval | As in 0.3.0 | The bias stays: 6 to 16 se |
| Assume nothing of the pattern step (chosen) | Includes the gap between readings wherever several workers are cut | None in honest jobs, where nothing is cut |

We meant readings to fade into each other. With the third option they need not, and the search for patterns is free
to use runs, remainders and counts. Two cheap limits keep the bound small with one liar: an excused report must be
within 2.5 times the third largest worker's pull, and its worker within twice the third largest lean.
`assignment="random"` skips the step, and its bound is tight.

## What failed

- **One level for the whole job.** Witnesses had to be half as far out as the lower quartile of the doubtful
  workers. With many suites, or a gradient, the mild ones fell under it: 13% and 25% of jobs named a worker. Judging
  each worker at its own level gave 2% and 0%.
- **One worker, one vote, without exception.** Two large workers and 30 small ones with a hard suite: the large were
  cut, and the estimate was 169 se off where 0.3.0 was right. The data are those of an outvoting liar. What tells
  them apart in practice is that a worker failing fast sends one score. A busy majority whose scores vary is now
  counted, with the others' reading in the interval.
- **The overall deviation in the lean test,** to save code. Liars inflate it: with a tenth of 600 workers at +4 sd the
  error was 6.9 against 0.3.0's 4.8. The deviation within workers closed that gap.
- **Room for rare events measured by the clip.** Liars set the clip, so three liars in one group of ten workers
  excused each other. It is now the lesser of the clip and the vouched pull.
- **Doubting an excused suite twice,** as a reading and as workers who differ: width 11.2 where 4.2 holds both.
- **Runs that end at the first odd report** named a worker in 6% of jobs with a risky suite.

## Wrong guesses that the tests caught

- A job with one worker had a bound of 35 on scores near 0.5: that worker's own vote counted though nobody was judged.
- The log scale was switched on by a later metric *having scores*. One report can give it its first, so the bound
  broke. Refitting neighbours found it, once in 5,100 hostile jobs.
- Naming one report of an anonymous job would have switched on the search for suites. Found by reading the proof.

## Not solved

- Five block groups dealt in ranges to ten workers leave two workers in a group. If one lies, nothing in the group
  says which. 0.3.0, which has no groups, cut the liar. We could judge against the whole job too, but that cuts an
  honest worker whenever a suite is sorted by difficulty. Both are counted, and the interval spans them.
- A suite on one or two workers is cut. Two neighbours among two liars of 20 happen in a tenth of jobs.
- The rules did not get fewer. Version 1's mode switch, credibility of votes, block reading and tail term in `stderr`
  went, but groups, suites, the quota and metrics came.
