# Workers that share shards

**Problem.** Every test of workers read whole reports. A worker whose single rollouts are spread over many shards moved each a little, and none was in its name.

## The options

Only the last was built. The others were ruled out by reasoning.

| Option | Against it |
|---|---|
| Make each worker's part of a shard a report | It compares workers across tasks, and moved rollouts are of the hard ones. One shard's report would change up to 20 reports, which voids the bound's proof |
| Clean the shards first, and pool them as before | One rollout could change a verdict, and so many reports at once. The proof assumes that one changes |
| Treat shared shards as anonymous | A slow worker keeps only its quick shards, and is blamed for them |
| **Test ranks within tasks, and add a correction after the mean** | The bound includes each suspect's whole effect, so it is loose once a worker stands out |

Absurd scores are the exception, and leave first. A tenth of the workers would put one in 88% of the shards, and so in the median. Their limit is a power of 16, which one report seldom moves.

## What went wrong on the way

| Case | Cause | Before | After |
|---|---|---|---|
| Sound helpers take the tails of slow shards | A comparison within a task is not fair either: the head was slow partly by luck, so the tail looks better | 40% of jobs named a sound worker | None of 400 |
| The same with two rollouts a shard | An allowance of 0.4 deviations a shard mended the first case only. The two selections pull in opposite ways, so a worker must now differ both within tasks and across the job | 25 of 25 jobs | None of 400 |
| A sound helper's partners always pass | They were too small to be suspects, and so served as its controls. Controls that lie far the other way are now left out | 2 of 25 jobs | 1.2% |
| Half of the fleet is often preempted | A shard is charged to its first rollout's stand-in, so workers' totals differed. That test is skipped where they ran under a quarter of their shards | 2.2 times the width | 1.0 |

## Figures

`python -m benchmarks.shared_shards --seed 2051`, with 400 jobs a row. Every kind was looked at on other seeds during the design. The rows with "whole" show the same fault on whole shards.

| Jobs | Bias | Covers | Broken workers named | Jobs that name a sound one | Width | `clip_bound` |
|---|---|---|---|---|---|---|
| 2000 x 20, whole, sound of 600 | 0.00 | 94.2% | 0% | 0.0% | 1 | 0.331 |
| 2000 x 20, random, sound of 600 | 0.00 | 94.0% | 0% | 0.2% | 1 | 0.437 |
| 2000 x 20, helpers, sound of 600 | 0.00 | 94.5% | 0% | 0.0% | 1 | 0.526 |
| 2000 x 20, pairs, sound of 600 | 0.00 | 95.8% | 0% | 0.0% | 1 | 0.619 |
| 2000 x 20, sandboxes, sound of 600 | 0.00 | 94.0% | 0% | 0.0% | 1 | 0.35 |
| 2000 x 20, anonymous, sound of 600 | 0.00 | 95.0% | 0% | 0.0% | 1 | 0.275 |
| 200 x 8, random, sound of 20 | -0.00 | 96.5% | 0% | 0.2% | 1 | 1.04 |
| 200 x 8, helpers, sound of 20 | 0.00 | 97.2% | 0% | 0.0% | 1 | 1.06 |
| 200 x 8, array, sound of 20 | 0.00 | 95.5% | 0% | 0.0% | 1 | 1.05 |
| 2000 x 20, helpers, sound of 20 | 0.00 | 96.2% | 0% | 0.0% | 1 | 4.37 |
| 2000 x 20, helpers, sound of 20, timed False | 0.00 | 96.2% | 0% | 0.0% | 1 | 0.357 |
| 2000 x 2, helpers, sound of 20 | 0.00 | 96.2% | 0% | 0.0% | 1 | 67 |
| 2000 x 4, helpers, sound of 20 | 0.00 | 93.0% | 0% | 0.0% | 1 | 38.7 |
| 2000 x 20, helpers, sound of 20, score cost, lost 0.1 | -0.01 | 95.0% | 0% | 0.0% | 1.01 | 3.32 |
| 2000 x 20, sandboxes, sound of 600, score cost | 0.00 | 96.0% | 0% | 0.0% | 1 | 2.46 |
| 2000 x 20, random, 2 spot of 20 | -0.00 | 95.5% | 0% | 0.0% | 1 | 31 |
| 2000 x 20, random, 10 spot of 20 | 0.01 | 96.0% | 0% | 0.0% | 1 | 90.4 |
| 2000 x 20, whole, 60 zeros of 600 | -10.86 | 99.2% | 0% | 0.0% | 6.99 | 0.269 |
| 2000 x 20, random, 60 zeros of 600 | 0.00 | 98.5% | 100% | 0.0% | 3.23 | 24.1 |
| 2000 x 20, helpers, 60 zeros of 600 | -9.76 | 99.2% | 13% | 0.0% | 6.33 | 9.02 |
| 2000 x 20, whole, 60 ones of 600 | 7.23 | 100.0% | 0% | 0.0% | 4.86 | 0.35 |
| 2000 x 20, random, 60 ones of 600 | 0.00 | 98.0% | 100% | 0.0% | 2.47 | 18.6 |
| 2000 x 20, helpers, 60 ones of 600 | 4.47 | 99.0% | 27% | 1.2% | 3.99 | 12.8 |
| 2000 x 20, whole, 60 halved of 600 | -5.44 | 97.8% | 0% | 0.0% | 3.88 | 0.322 |
| 2000 x 20, random, 60 halved of 600 | -2.00 | 99.5% | 50% | 0.0% | 2.38 | 15.4 |
| 2000 x 20, helpers, 60 halved of 600 | -5.29 | 91.2% | 0% | 0.0% | 3.5 | 5.32 |
| 2000 x 20, whole, 60 faint of 600 | -2.16 | 39.2% | 0% | 0.0% | 0.991 | 0.32 |
| 2000 x 20, random, 60 faint of 600 | -1.80 | 97.2% | 0% | 0.0% | 1.89 | 1.01 |
| 2000 x 20, helpers, 60 faint of 600 | -2.13 | 44.5% | 0% | 0.0% | 0.989 | 0.633 |
| 200 x 8, whole, 1 zeros of 20 | -0.74 | 97.8% | 0% | 0.0% | 1.37 | 2.76 |
| 200 x 8, random, 1 zeros of 20 | 0.00 | 98.8% | 100% | 0.0% | 1.31 | 4.05 |
| 200 x 8, helpers, 1 zeros of 20 | -0.32 | 95.8% | 84% | 0.0% | 1.15 | 2.5 |
| 200 x 8, whole, 1 halved of 20 | -0.67 | 92.0% | 0% | 0.0% | 1.01 | 0.845 |
| 200 x 8, random, 1 halved of 20 | -0.05 | 96.2% | 89% | 0.0% | 1.16 | 3.75 |
| 200 x 8, helpers, 1 halved of 20 | -0.40 | 94.2% | 0% | 0.0% | 1.01 | 1.06 |
| 2000 x 20, whole, 2 faint of 20 | -1.55 | 88.5% | 4% | 0.0% | 2.17 | 1.35 |
| 2000 x 20, random, 2 faint of 20 | -0.01 | 99.2% | 100% | 0.0% | 1.44 | 18.8 |
| 2000 x 20, array, 1 zeros of 20 | -0.01 | 98.2% | 100% | 0.0% | 2.11 | 90.4 |
| 2000 x 20, pairs, 1 zeros of 20 | -0.02 | 99.0% | 100% | 0.0% | 2.17 | 23.3 |
| 2000 x 20, pairs, 60 ones of 600 | 1.38 | 92.0% | 76% | 0.0% | 2.44 | 44.3 |
| 2000 x 2, whole, 2 halved of 20 | -0.26 | 93.0% | 87% | 0.0% | 1.87 | 4.37 |
| 2000 x 2, random, 2 halved of 20 | -0.05 | 96.5% | 97% | 0.5% | 1.87 | 10.2 |
| 2000 x 20, random, 60 zeros of 600, assignment random | 0.00 | 96.8% | 100% | 0.0% | 1.01 | 24.3 |
| 2000 x 20, random, 60 zeros of 600, lost 0.1, assignment random | 0.01 | 96.0% | 100% | 0.0% | 1.01 | 90.4 |
| 2000 x 20, whole, 60 thousandfold of 600, score cost, assignment random | -0.02 | 95.5% | 100% | 1.5% | 1.07 | 1.03e+03 |
| 2000 x 20, random, 60 thousandfold of 600, score cost, assignment random | -0.00 | 95.8% | 100% | 0.0% | 1 | 2.93e+04 |
| 2000 x 20, whole, 60 absurd of 600, score cost, assignment random | -0.01 | 94.5% | 100% | 0.8% | 1.07 | 1.23e+03 |
| 2000 x 20, random, 60 absurd of 600, score cost, assignment random | -0.00 | 97.2% | 100% | 0.0% | 1.01 | 2.72 |
| 2000 x 20, sandboxes, 6 thousandfold of 600, score cost | 856.10 | 100.0% | 0% | 0.0% | 272 | 1.19e+03 |
| 2000 x 20, sandboxes, 6 absurd of 600, score cost | -0.00 | 97.0% | 100% | 0.0% | 1 | 2.47 |
| 2000 x 20, sandboxes, 60 zeros of 600 | -9.06 | 0.0% | 0% | 0.0% | 0.919 | 0.345 |
| 2000 x 1, whole, 1 milliseconds of 20, score cost, lost 0.1 | -0.02 | 96.8% | 100% | 0.0% | 1.41 | 211 |
| 2000 x 20, whole, 1 milliseconds of 20, score cost, lost 0.1 | -0.01 | 95.2% | 100% | 0.0% | 1.04 | 3.47 |
| 2000 x 20, random, 1 milliseconds of 20, score cost, lost 0.1 | -0.00 | 97.8% | 100% | 0.0% | 1.27 | 911 |
| 2000 x 1, whole, 1 made-up losses of 20, score cost, lost 0.1 | 0.03 | 99.2% | 100% | 0.0% | 2.72 | 164 |
| 2000 x 20, whole, 1 made-up losses of 20, score cost, lost 0.1 | -0.00 | 96.2% | 100% | 0.0% | 3.62 | 65 |
| 2000 x 20, random, 1 made-up losses of 20, score cost, lost 0.1 | -0.00 | 97.5% | 100% | 0.0% | 3.77 | 1.04e+03 |

Wrong scores within the range from sandboxes that each have their own name cannot be told from outcomes, and are a documented limit. Faint faults where only tails move are missed about as often as on whole shards, and are left to the record.

A search with 60 changes to each of 600 hostile jobs of single rollouts, and of 600 that lie about their draws, found none that broke the bound. A third of each ran after shards of one draw got their second correction.

## Time

Pooling 2,000 x 20 takes 1.0 ms from plain reports, as before. It takes 15 ms if all rollouts were dealt at random, and 54 ms if each has a name of its own. A million rollouts with helpers and losses take 0.42 s, up from 0.38.
