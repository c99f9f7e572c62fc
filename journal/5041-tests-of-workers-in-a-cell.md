# Tests of workers in a cell

## The problem

0.15 tests a worker's speed in four ways and its scores in three, in about 3,000 lines that work by job and by
draw. A cell needs tests that are a few passes over columns, and are no worse. Figures are from
`benchmarks.cell_draws` and `benchmarks.cell_evidence`, in virtual time. Their fleets follow 0.15's in shape but
not in seeds, and the figures of 0.15 are those of its manual.

## Slow workers

One log-rank test runs across all jobs, on histograms of lengths. Times are over an ideal schedule's.

| Change | 2 of 20 slow, 300 rollouts | 1 of 12 slow, 12 small jobs: the mean and the last |
|---|---|---|
| Lengths divided by 3, and a fixed alternative | 1.95 to 3.11 | |
| No margin, but the slowness must be past 3 | | 1.97, 5.45 |
| The likelihood ratio of the best alternative, and a supposed tail past the longest draw | 1.03 to 1.07 | 1.39, 2.30 |
| Odd workers' draws are left out of the hazard, and one draw counts for 5.9 in place of 5 | | 1.08, 1.04 |
| 0.15 | 0.99 to 1.13 | 1.23 to 1.31, and 1.05 to 1.08 |

With heavy tails the last small job still takes 2.05, and 8.6 at worst. 0.15 took 1.41 and 2.4, by pooling the
tails of small jobs. No sound worker's draw was stopped in any run.

A CUSUM with a floor was rejected on paper. It forgets the credit of quick outcomes, and then finds every worker
slow once a far slower outcome is all that runs.

With 20 of 200 workers 5 times slow, each worker's own slowness left a bias of -0.33 ± 0.08. Those found first
had drawn slow outcomes. Shrinking each toward the other odd workers left -0.05, and +0.19 ± 0.08 in the worst
kind of job. 0.15 had 0.22.

Waves that interrupted a quarter of the draws left a bias of 0.04 ± 0.05 and 0.04 ± 0.04 in the two directions,
over 90 runs each. Intervals covered 96% and 99%. With a tenth interrupted, a slow worker and crashes, 30 runs
each had a bias of +0.02 ± 0.07, -0.05 ± 0.04, and +0.26 ± 0.10 for a cost. 0.15 had +0.02, -0.05 and +0.19.
With one rollout a shard on large workers, 84 runs had +0.08 ± 0.03, a width of 1.10 and a time of 1.02. 0.15 had
+0.09, 1.07 and 1.02. Extra rollouts were 2.8%, against its 1.3%.

## Workers that are too fast

0.15 counts each worker's shards in each job. A cell holds a hasty worker to the median worker's rate instead,
which needs no such count. At first it compared only busy workers. An instant one is seldom busy, and took 312
of a job's 320 rollouts in 0.3 s.

## Wrong scores

A cell spreads each shard's rollouts over workers at random. So the draws that count already hold the pairs that
0.15's cross-check replays, and one exact test replaces ranks, screening and cross-checks.

| The broken worker | Convicted, of 12 | Its draws by then |
|---|---|---|
| Scores zeros | 12 | 132 |
| Fails half of its passes. 0.15 took 200 to 350 draws, and replays | 12 | 309 |
| The same, with one rollout a shard | 12 | 328 |
| The same, with waves of preemption | 12 | 320 |
| The same, as one of three alike | 12 | 542 |
| The same, with 16 slots beside workers of 128 and 8 | 8 | 1,780 |
| Passes at 0.7 times the rate | 10 | 768 |
| Four of twelve score zeros | 12 | 151 |

No sound worker was convicted there. Nor was one in 1.9 million draws of sound fleets, before the last change
below, where the most evidence was 11.2 of the 18 that convict. After it, 1.0 million draws gave 11.1.

At first only a large *partner* was thinned. The sound worker of 128 slots then had eight times the broken one's
pairs, and was convicted in 9 runs of 12. Pairs are now thinned by the larger of their two workers.

**Not built:** probation, so only `clear` frees a convict. Metrics marked `judge`. Bets on scatter. Local
convictions of a shared worker among a team's own. Holding a job open for a likely verdict. Evidence that
outlasts a worker's run or its leader.
