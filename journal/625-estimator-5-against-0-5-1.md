# Estimator version 5 against release 0.5.1

Each benchmark ran under both, on the same jobs. Calibration and stopping had a new seed, 600.

| Benchmark | Result |
|---|---|
| `calibration honest layouts setups`, 348 cells of 200 to 400 jobs | No cell covers less. The median family's width is 1.04 and 1.07 times the ideal, as before. Four set-ups that covered 100% are 10 to 17% wider |
| `calibration liars`, 4,220 cells of 20 jobs | Median error and width are unchanged. Two cells that covered 95% cover one job less |
| `calibration bound`, 1,200 hostile jobs | None moved past the bound |
| `compare`, 21 set-ups of 400 pairs | None covers less, and widths are within 1% |
| `stopping.py`, 400 jobs a case | No case misses more. Savings fall by 2 points at most: 85.0 to 83.5% with 50 groups, and 12.6 to 10.7% with quick liars and no change |

The last four ran before journals 623 and 624, and the search of the bound also before the test of stuck workers. Those changed no estimate but by believing more tiny spreads.

**Cost.** Honest rare tasks sometimes gather by chance, and are then cut. The error rose in two families: from 1.09 to 1.20 times the plain mean's with 5% far
tasks in 200 shards, and from 1.02 to 1.05 with rare catastrophes. Their intervals cover as before.
