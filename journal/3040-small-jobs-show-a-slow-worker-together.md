# Small jobs show a slow worker together

**Problem.** Twelve jobs of 24 rollouts waited for a worker that was 20 times slow ([2831](2831-where-a-jobs-time-goes.md)). A trace showed its evidence stuck at 7 of the 12 needed, after 120 s of draws that should take 4.
Each job ranks a draw among its own, and the longest of 24 is worth 2.1 however long it runs.

| Option | Outcome |
|---|---|
| Ask for less evidence | Not built. By arithmetic it would often blame a sound worker for a few slow outcomes, and jobs of 6 would still show nothing |
| Extrapolate each job's tail from its own longest draws | Not built. The slow worker's draws are among those |
| Pool all lengths, each over its job's mean | Not built. A job with a heavier tail than the rest would make its workers look slow |
| Rank within the job, and borrow the pooled tail only past its longest finished draw | The last job went from 5.0 to 2.3 times the ideal. Costs and jobs of 6 gained nothing: three shards could reach only 11.7 |
| **The same, with a power law past all finished draws, and one draw may count as much as a shard** | Chosen (`workers/small_jobs.py`) |

A test with a heavier tail then found that the longest draw's hazard was counted twice. Mending that cost up to 0.1 of the last job's time.

## Figures

`python -m benchmarks.scheduling_fleets small 12 700`, in virtual time, before and after. Each bias is ± 0.02 or less.

| Fleet | Bias | Mean job | Last job | Its worst run | Extra rollouts |
|---|---|---|---|---|---|
| Slow failures | 0.00, +0.01 | 2.18, 1.24 | 5.00, 1.06 | 8.5, 1.4 | 0, 1.4% |
| Slow passes | 0.00, 0.00 | 2.17, 1.29 | 4.53, 1.07 | 6.4, 1.2 | 0, 1.7% |
| Cost | +0.01, +0.02 | 1.95, 1.31 | 3.36, 1.04 | 4.9, 1.2 | 0, 2.4% |
| 5 times slow | 0.00, +0.03 | 1.37, 1.30 | 1.60, 1.41 | 2.4, 2.4 | 0, 0.7% |
| Heavy tails | +0.01, +0.02 | 1.75, 1.38 | 2.37, 1.56 | 4.7, 4.6 | 0.1, 0.6% |
| Jobs of 6 | 0.00, +0.01 | 1.31, 1.10 | 3.94, 1.19 | 7.4, 1.6 | 0.1, 1.1% |
| Generators | 0.00, +0.01 | 2.24, 1.45 | 4.07, 1.24 | 8.3, 1.4 | 4.9, 5.4% |
| Large workers | +0.04, +0.02 | 3.73, 1.09 | 8.59, 1.07 | 17.9, 1.3 | 4.6, 5.8% |

We had not tuned to 300 jobs of 12 x 2, with 5 of 100 workers slow. Their last job went from 4.7 and 3.0 times the ideal to 1.3 and 1.0, with a bias of +0.005 and +0.009.

The small bias is that of any stop: the worker's finished draws are its quick outcomes. With heavy tails, or a mild slowness, four draws may still be no proof. Nor are they after many quick draws of the same worker.

**False findings.** We fed the test 500 made-up sound fleets of 12 workers for each of five kinds of lengths. It blamed none of the 6,000 workers with two outcomes, with a log deviation of 2, with long tasks, or with unlike jobs.
It blamed 6 where 6% of the draws take 30 times as long. Small jobs may give such a worker no trials, so a finding lapses.

**Cost.** Only jobs of up to 256 draws send their lengths. A review of 24 draws fell from 0.52 to 0.32 ms with that list included, since the search for a slowness is now one array operation.
The matcher's largest comparison takes 19 ms, and comes at most every 1.6 s.
