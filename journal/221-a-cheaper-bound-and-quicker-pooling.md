# A cheaper bound, and quicker pooling

## The bound

Version 2 carried every quantity as three rows, so the bound's arithmetic ran through every formula. Now each
threshold takes a side, most are plain floats read from arrays sorted once, and `bound.py` alone uses the strict and
lenient ones. Choices with few values (the cap on n, the quota, who votes) are enumerated. Guesses (suites, how far
to follow precision weights) carry no limits at all: the bound allows for either answer.

| At 2,000 shards, in standard errors | Version 2 | Version 3 |
|---|---|---|
| Median of 63 honest families | 0.57 | 0.94 |
| Families under 1 | 55 | 33 |
| Noise that differs 10 times | 0.3 | 1.2 |
| 100 honest groups of 20 pass rates | about 500 | 0.8 |

Uneven noise pays, because the bound now holds the whole way from N to P. Limits on the skew test and the gain would
win that back, for about 60 lines.

With nothing assumed of suites, a declared far group on its own workers had a bound of 590 standard errors, since
the whole group might be cut. One monotone excuse, for workers whose reports are usual for a group whose median is
far, brought it to 11. Charging the loser and the gainer of the report apart took lognormal scores under 1.

A search over hostile jobs, with groups, metrics and the ends of the float range, found no move past the bound.

## Speed

`pool_counted` on 8 reserved cores, the two releases side by side, median of 8 passes over 20 jobs. Jobs have 600
named workers. "Liars" are three workers, and 10 shards are missing.

| ms a job | 0.4.0 | First draft | Now |
|---|---|---|---|
| 2,000 reports, clean | 3.2 | 2.0 | 0.77 |
| 2,000 with liars: pass rates, normal, costs | 3.6, 3.9, 4.1 | 2.7, 2.8, 3.2 | 1.05, 1.25, 1.44 |
| 30 reports | 1.70 | 0.88 | 0.52 |
| 100 groups | 8.5 to 12.9 | 4.4 | 2.6 |
| 16 metrics, 1,000 groups, 20,000 reports | 930 to 1,440 | 297 | 194 |
| 1,000,000 reports | 600 to 820 | 648 | 342 |

The last column predates the excuse for far groups, which adds one sort to a job with groups.

The changes were timed together. Their shares of the first draft's profile of 2.05 ms, before and after:

| Change | µs |
|---|---|
| The rank test starts at 14 reports, not 8, so the usual job never ranks. It had almost no power below that | 186 to 0 |
| No search for patterns for one or two workers with under 1% of the job | 170 to 20 |
| The proof works on the few large claims, once for all sides | 194 to 117 |
| The bound sums by worker, not by report | 199 to 122 |
| One group's figures are Python floats | 185 to 117 |

**The aim of 0.3 to 0.4 ms is missed.** The profile is now flat: no line is over 5%. A call into numpy takes 0.5 to
3 µs here, and a sort of 2,000 takes 6, so 0.4 ms allows about 200 calls, and a job with liars makes over twice that.

Not built: pooling several jobs in one call, since each job takes its own branches, and the shortcuts are most of
the gain. Nor a native kernel for the passes over reports, since the light client pools too and has no compiler, so
the logic would be written twice. That kernel is the next step if pooling limits a burst again.
