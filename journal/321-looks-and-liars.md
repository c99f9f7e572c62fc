# Looks, and liars in them

**Choice: planned looks with Pocock's boundary, widened for unseen tasks and for the workers that could be lying.**

Early trials, on plain arrays, had found that betting sequences save as much on large gaps and far less elsewhere, that the order of
arrival misses up to 100%, and that rare passes miss 40% with no allowance for unseen tasks. They left one thing unsolved: six liars who
answer at once crowd the first look, and gave 58% false verdicts, or 12% with a cap on each worker's share.

## Liars

In a look most workers have one or two reports, so no test can convict one. The interval allows for them instead: it takes the
pull of the suspects as a bias b, and is hypot(z x stderr, 1.96 b) wide.

| Suspects | Missed: no change, instant liars, no cap | Saved on an honest fleet, no change |
|---|---|---|
| The 1% of workers that pull hardest | 10.2% | 31.4% (200 jobs) |
| Those, or all with over 1.5 times the median worker's reports | 1.3% | 29.8% |

My wrong guess was that the cap on dealing made the first row enough. It does for `clippool worker`, but a team's own scheduler has no
cap, and there the liars can take more shards at every look. With no cap they now cost savings and not truth.

## Figures

`python benchmarks/stopping.py --public FOLDER`, 1,000 jobs a case, so a miss rate near 5% is good to 0.7 points. The fleet is a model that
calls the real rule and estimator. It has no retries, backups or convictions. Time is relative to a whole job's, alone on the fleet. The bound was
tried in every fourth job whose look was whole. "Cap" is each worker's even share of a look.

| Case | Missed | Saved | Goal met | Time | Past the bound |
|---|---|---|---|---|---|
| tasks differ, to ±0.03 | 4.0% | 74.4% | 100% | 2.0 | 0 |
| gain of 0.05 | 0.0% | 91.0% | 100% | 0.8 | 0 |
| no change | 1.1% | 29.8% | 98% | 2.3 | 0 |
| 1% of tasks pass, to ±0.01 | 0.0% | 53.2% | 100% | 1.8 | 0 |
| 8 groups, to ±0.03 | 1.9% | 88.7% | 100% | 1.0 | 0 |
| very slow failures, to ±0.03 | 3.5% | 74.5% | 100% | 5.4 | 0 |
| very slow failures, no change | 1.6% | 32.4% | 98% | 6.0 | 0 |
| 1% lie, to ±0.03 | 4.1% | 74.1% | 100% | 2.0 | 0 |
| 1% lie, no change | 3.0% | 14.9% | 80% | 2.5 | 0 |
| 1% lie at once, to ±0.03 | 5.9% | 73.8% | 100% | 2.0 | 0 |
| 1% lie at once, no change | 3.7% | 12.8% | 74% | 2.5 | 0 |
| 1% lie at once, gain of 0.05 | 0.0% | 84.2% | 100% | 1.2 | 0 |
| 1% lie at once, 1% of tasks pass | 0.0% | 18.9% | 100% | 2.1 | 0 |
| 1% lie at once, no cap, to ±0.03 | 0.4% | 10.8% | 97% | 2.0 | 0 |
| 1% lie at once, no cap, no change | 1.3% | 2.8% | 53% | 2.5 | 0 |
| pairs of models, LiveCodeBench | 0.2% | 77.5% | 89% | 1.0 | 0 |
| pairs of models, SWE-bench | 0.4% | 75.6% | 90% | 1.1 | 0 |
| pairs of models, CRUXEval | 0.1% | 72.7% | 89% | 1.2 | 0 |
| gain of 0.01 | 0.0% | 20.5% | 76% | 2.7 | 0 |
| 2.1% of tasks break | 2.2% | 51.9% | 100% | 2.0 | 0 |
| 97% of tasks pass, to ±0.02 | 0.0% | 65.9% | 100% | 2.3 | 0 |
| 0.1% of rollouts fail, to ±0.01 | 0.0% | 83.2% | 100% | 1.0 | 0 |
| 50 groups, to ±0.03 | 1.2% | 87.8% | 100% | 1.0 | 0 |
| 8 groups, no change | 1.1% | 30.2% | 97% | 2.3 | 0 |
| own scheduler, no change | 1.1% | 28.9% | 97% | 2.3 | 0 |
| pairs within 0.02, SWE-bench | 1.1% | 3.2% | 8% | 2.7 | 0 |
| 20 workers, to ±0.03 | 2.9% | 73.4% | 100% | 0.3 | 0 |
| 20 workers, gain of 0.05 | 0.2% | 91.0% | 100% | 0.1 | 0 |
| 20 workers, no change | 2.4% | 42.0% | 99% | 0.6 | 0 |

The goals were at most 6% missed, and savings of 70% at ±0.03, 90% on a gain of 0.05, 25% on no change and 70% on real pairs. All are met.
The 5.9% is close, so that case was run again with 5,000 other jobs: 4.7%. The saving on a gain of 0.05 has one point to spare.

## Misses

- Liars take much of the saving on no change, and on rare passes. Running convicted workers' shards again is not in this model.
- A job with a goal can be slower than a whole one when the fleet has nothing else to do.
- Real pairs are resampled to 2,000 tasks, with replacement. At the benchmarks' true sizes they would save less.
- The table was made just before the estimator began to cut absurd sizes and claims. Only the 5,000 jobs were run after.
