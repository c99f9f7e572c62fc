# Three old biases, tried again

A model made these attempts. All three stay in `tests/known_issues/test_verdicts.py`.

## Two waves that take a whole fleet

No estimator can remove this bias ([3131](3131-what-a-wave-hides.md)), and rerunning every censored rollout costs 18 to 31% ([3809](3809-two-more-tries-at-the-bias-of-two-waves.md)). Rerunning only a sample had not been tried.

We drew 12% of the censored rollouts again, up to 32 times, until one outlasted the lost draw. Those scores were fitted on the age, the short stand-in and the task's other rollouts, and the fit filled in every censored rollout.
Each row is 24 jobs of 33,000 shards. Biases are in standard errors, with an error of 0.1 to 0.2.

| Scores, and rollouts a shard | As it is | With the sample | Extra rollouts |
|---|---|---|---|
| Slow failures, 2 and 4 | -0.30, 0.28 | 0.10, -0.35 | 3.5%, 4.6% |
| Slow passes, 2 and 4 | 0.33, -0.15 | 0.01, -0.04 | 3.2%, 4.3% |
| Costs, 2 and 4 | 0.62, -0.84 | -0.10, -0.05 | 2.4%, 3.5% |

**So a fix is possible, and it is not built.** This was done to the reports, with no scheduler. It needs a new kind of draw that never counts but is saved with its rollout, a job that waits for such draws across moves and redos, and a bound for reports that weigh eight times as much.
Its draws also come on top of those that `hedge` takes from the 5% that are allowed. It would not help a team's own scheduler.

## A new fleet's first jobs

Take 64 workers. In one fleet, 58 pass at 0.6 and six broken ones at 0.3. In another, 58 pass at 0.544 and six broken ones at 0.844. The workers' rates have the same mean and variance in both.
So if no worker has run over two draws, as in a first job of 120 rollouts, the reports have the same distribution. The truths are 1.2 standard errors apart, so any estimator is off by 0.6 in one of them.

| Draws for each worker | 2 | 4 | 15 | 30 |
|---|---|---|---|---|
| The best test takes one fleet for the other | 50% | 41% | 6% | 0.3% |

Only more draws help. A sound fleet's first job would have to run seven times its rollouts too, since its reports do not show that it is sound.

## A short job that one broken worker of three mostly ran

The broken worker meets the others in *k* shards, and loses all *k*. A sound worker does that with the chance 1 / 2^*k*, and its other shards may all be tasks that nobody passes. The two send the same reports.
Three workers can stand out in six ways, so a cut that is wrong once in 1,000 jobs needs 13 such shards. The test now needs 14, and the job has about a dozen.
So no estimator can cut it sooner, except by cutting sound workers. Only a scheduler can get more evidence, by [a cross-check](3130-a-job-closed-during-its-check.md).
