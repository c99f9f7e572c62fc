# Less work for each pair of a ranking

**Problem.** `clippool rank` took over 2 s for 50 jobs of 2,000 tasks on 8 cores ([3061](3061-cheaper-pooling-and-comparisons.md)). Such a sweep needs 500 to 830 full comparisons.
Three fifths of each was two poolings of the differences, one by each job's workers, and in all but 7 of 1,626 these found no doubt.

**Kept.** The same tests run, by the same code, but what only a doubt needs now waits for one. Each saving was taken out by itself, in two runs on a busy machine.
With all of them, a comparison in five groups took 2.6 and 2.7 ms.

| Saving | ms that it takes longer without |
|---|---|
| The test of a worker's part of a group works on those parts, not on reports, and ends early | 0.73, 0.63 |
| A job's comparisons share the layout of its reports. Missing shards give each pair its own | 0.65, 0.36 |
| No margin is worked out until a test fails (`LazyInterval`) | 0.62, 0.16 |
| The test of both fleets ends if the first shows nothing | 0.37, 0.21 |
| No slopes are fitted where there is no skew | 0.10, 0.16 |
| Jobs with the same groups need not choose whose to use | 0.19, 0.04 |
| A ranking lists no changed tasks | 0.07, -0.07. The profile gave that 3% |

Two more were not timed alone. The inner poolings build no `Result`, and each job is judged once, on a spare core.
Results kept their bytes on 4,312 random cases: hostile and brittle poolings, comparisons with shifted or stuck workers and missing shards, and rankings.

**Tried and dropped.**

| Trial | Outcome |
|---|---|
| Judging each job in a thread as it arrives | Far worse, probably from contending for the GIL. Fetching took 1.2 to 1.4 s in place of 0.4, and the command 2.6 to 2.8 s |
| Building and reading reports by column (`experiments/reports_by_column.patch`) | No gain above the noise |
| Loading numpy during the fetch (`experiments/import_while_fetching.patch`) | None above the noise |
| No garbage collection in the command | Undecided: medians of 1.24 s against 1.52 for equal models, on a machine so busy that like runs differed by 0.9 s. It is the next thing to time |

Testing all pairs as matrices was not built. The tests of workers branch for each pair, so that would write about ten of the estimator's rules a second time.

## Figures

Seconds from `benchmarks.ranking` on an AMD EPYC, with a new seed for each run and the cluster on the same cores. The two-core runs went on at the same time as the others, on other cores.

| Cores | Sweep | Command before | Command | SDK | HTTP | Files |
|---|---|---|---|---|---|---|
| 8 | Groups | 3.18, 2.09, 2.43 | **2.03**, 1.82, **2.24** | 1.61, 1.52, 1.77 | 1.71, 1.30, 1.52 | 1.74, 1.60, 1.78 |
| 8 | Missing shards | 2.43, 2.20, 3.02 | **2.12**, 1.62, 1.95 | 1.38, 1.33, 1.36 | 1.65, 1.25, 1.36 | **2.09**, 1.58, 1.64 |
| 8 | Liars | 2.80, 1.95, 2.17 | 1.86, 1.82, **2.01** | 1.44, 1.32, 1.52 | 1.36, 1.48, 1.27 | 1.59, 1.57, 1.53 |
| 2 | Groups | 5.70, 3.91, 5.06 | 3.98, 3.21, 3.14 | 3.28, 2.99, 2.92 | 3.99, 2.84, 3.57 | 4.73, 3.64, 4.33 |
| 2 | Missing shards | 5.20, 3.27, 3.83 | 3.52, 2.63, 3.29 | 3.33, 2.65, 2.78 | 3.84, 2.52, 3.17 | 4.04, 3.99, 4.03 |
| 2 | Liars | 5.79, 3.92, 5.06 | 3.94, 3.44, 3.69 | 3.77, 2.95, 3.54 | 4.18, 2.95, 3.19 | 4.80, 3.76, 4.37 |

The command's median on 8 cores fell from 2.43 to 1.95 s. **It still missed 2 s in four runs of nine, and on two cores every way misses.**
Of its time, starting takes about 0.45 s and fetching 0.4.

## Coverage, again

`python -m benchmarks.questions 400 400 31800000` ran once, before these changes, with estimator 10.

| Question | Share of 400 seeds |
|---|---|
| A figure's interval holds the truth: 12 figures in 6 set-ups | 93.2 to 100%. The least is a tag's mean with no groups |
| The same with lost draws under estimator 11, from seed 31810000 | 97.5 to 100% |
| A false win among 20 equal models: plain, groups, missing, liars | 3.5%, 5.0%, 0%, 2.5% |
| All ranks of 16 models hold | 100% |
| A loss of just the margin passes the gate | 0.2 to 2.2% |
| An equal model has a regressed task | 0 to 0.5% |
| A run planned for 80% shows its gain | 77.2%, 78.8% |
