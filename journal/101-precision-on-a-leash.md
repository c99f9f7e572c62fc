# Precision weights on a leash

## The problem

A new model gains 0.006 on a noisy suite and nothing on a quiet one. The mean by precision, P, sees only the quiet
suite. 0.3.0 followed P for up to 4 standard errors from the mean by n, N, and put a margin around both: bias -2.5 se,
width 1.7, and no clear gain. The same reports could be noise of two sizes around one mean, where P is three times
better, so no rule is right for both.

## Options

| Rule | Gain on a noisy half | Noise 100x, over the oracle |
|---|---|---|
| Never use P | no bias | 10 |
| 0.3.0's gate | -2.5 se, width 1.7 | 1.15 |
| Never leave N's interval (calculated) | at most -1.96 | 1.5 |
| A leash of 2 se, longer only where the gain is very large (chosen) | -1.95 se, width 1.07 | 1.2 |

The interval is now N's own, stretched only to reach the estimate. If the noisy shards form a block or a stride, the
leash is 0, and the bias was 0.05 se. With groups, P is taken within each, and the bias was 0.1.

## What failed

- **Dropping the sharpest shards from the test for skew,** because liars drag the median that it is centred on. The
  error on "noise 10x, skew 0.6" went from 1.01 to 1.34 times the plain mean's. Fading the test out as reports are
  cut does the job: with a tenth lying, errors came back from about 6% above 0.3.0's to about 2%.
- **Leaving trust out of the errors,** for simpler spans. Liars that claim huge noise lengthened the leash, and Pareto
  scores were 12 se off.
- **A full leash at 30 shards.** Skew cannot be seen there, and lognormal scores were biased by 0.8 se. It now grows
  as the root of the count up to 200, which gives up part of the gain in small jobs.
