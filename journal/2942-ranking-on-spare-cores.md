# Ranking on spare cores

**Problem.** Ranking 50 jobs of 2,000 tasks in five groups took 10 to 13.6 s, and should take 2. Only a full comparison may show a win (entry 2512), and such a sweep needs about 800.
Starting the command, fetching, judging and the quick look take about 1.3 s, which leaves under 1 ms for a comparison that took 10.

**Weighed and not built.**

- Judging each job's workers once, on its residuals from the other jobs. That is another test than `compare`, so it could show wins that no comparison does.
- A cheap proof that a pair's workers raise no doubt. It would repeat about ten rules of the estimator.
- Fresh processes in place of forks. Each would import numpy and judge every job again, in about 0.45 s.

**Built.** No answer changed: 500 varied comparisons printed the same before and after the changes to pooling.

| Change | Gain, on a busy machine where runs differ by a third |
|---|---|
| Pairs that are plainly unskewed skip two poolings, and a job's groups are worked out once | A pair in groups took 15 to 17 ms, and then 7 to 13. With no groups, 8.0 and then 7.4 |
| The inner poolings skip the bound, close keys are numbered without a sort, and reports are read by column | None above the noise. They were not timed one by one |
| Forked copies share the comparisons, the reading of files, and a node's reading of stored reports | About half the time on 3 cores, and the rest of the table below |
| A table with no quotes is split at once | 560,000 rows took 5.3 s, and then 2.9 |
| A quantile counts its hits without weights | With the first row, comparing p95 of two such files took 10.8 s, and then 4.1 |

A fork of a program with threads can inherit a held lock. So the copies are only a help: the parent does the share of any that dies, raises or falls silent.

## Figures

Seconds from `benchmarks.ranking` on a quiet AMD EPYC, for models that differ, in five groups. Each of three runs had a new seed, and the cluster shared the cores.

| Cores | SDK | Command | HTTP | Files |
|---|---|---|---|---|
| 8, before | 10.14, 9.96, 11.26 | 11.26, 11.00, 10.47 | 11.00, 10.72, 9.96 | 13.14, 13.58, 12.21 |
| 4 | 2.59, 3.48, 2.75 | 2.98, 3.92, 3.10 | 2.59, 3.50, 2.72 | 2.45, 3.21, 2.58 |
| 8 | 1.93, 2.30, 1.76 | 2.74, 2.49, 2.48 | 2.33, 2.21, 2.03 | 2.24, 2.23, 1.99 |
| 16 | 1.46, 1.60 | 1.83, 2.04 | 1.31, 1.57 | 1.53, 1.67 |

The second run, the slowest throughout, reached its limit of 120 s before it had the last row. **So the 2 s take about 16 cores for the hardest sweeps, and the command can miss them even then.**
Judging a pair's workers is now three fifths of a comparison. `read_files` in Python still reads one file at a time, in up to 56 ms for 20,000 rows.

On the first seeds after these changes, 20 equal models in groups had a false win in 6.8% of 400 sweeps. The code before gave the same on those seeds, and 2,400 more gave 4.1%.

## The other features

These are the command's seconds on a busy machine, before the changes above. With 137 tasks, each took 0.5 to 1.6 s, mostly to start.

| Input | Seconds |
|---|---|
| Files of 70,001 tasks and 560,008 rows | `pool` 5.0, `compare` 9.5, `regressed` 10.3, `plan` 9.5, pass@4 and a ratio 7.4, p95 10.3, a difference of p95 22.4 |
| Jobs of 30,011 tasks and 240,088 rollouts | Export 2.1 to 3.4, `compare` 2.3, `regressed` 4.8, `figures` 2.1 to 2.6 |
| The dashboard with 3,000 jobs | Lists 0.4 to 0.8, and ranks of 100 small jobs 3.5 to 7.0 |

Files were the worst gap, so the last three changes are theirs too. A process that reports one score still takes 0.156 s of CPU on the quiet machine.
Python with asyncio and msgspec alone takes 0.10 to 0.11 there, so entry 2031 stands, and nothing was changed.
