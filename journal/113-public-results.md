# Holding the estimator to public results

## Problem

The calibration's simulated families passed while real benchmarks failed. Real per-task results are lumpier: most tasks
tie at 0, and a few run away. `benchmarks/public_results.py` pools 380 published runs and compares each with the textbook.

## Runs

Runs that missed on the estimate / on `stderr`, as files of rollouts, and in brackets from 20 named workers:

| Results | Runs | 0.3.0 | Version 2, first draft | Version 2 |
|---|---|---|---|---|
| LiveCodeBench | 107 | 1 / 3 (1 / 27) | 0 / 0 | 0 / 0 (0 / 0) |
| Its hard tasks | 70 | 1 / 17 (1 / 15) | 0 / 0 | 0 / 0 (2 / 2) |
| SWE-bench, resolved | 25 | 0 / 0 (0 / 2) | 0 / 0 | 0 / 0 (0 / 0) |
| SWE-bench, cost and calls | 50 | 2 / 9 (2 / 13) | 2 / 2 | 0 / 0 (0 / 0) |
| CRUXEval, held out | 70 | 0 / 0 (0 / 15) | not run | 0 / 0 (0 / 0) |
| AlpacaEval 2, held out | 58 | 6 / 41 (0 / 7) | not run | 0 / 0 (0 / 0) |

The first draft cut one or two honest runaway tasks in 500, such as a cost of 3.05 where the median is 0.067. The fence
now lets a tail of tasks run on. The last two sets were first pooled after that change, and nothing was tuned on them.
AlpacaEval is the real test of the two: 0.3.0 was up to 5.9 standard errors off on it, with a `stderr` up to 13 times too large.

## What is left

With named workers, two hard splits miss. In one, four of the nine solved tasks of 196 fell to one worker of 20, which
is also what a worker that fakes passes would send. The interval holds both readings. We added named workers last, and
should have had them first: they are how a job sees such results.
