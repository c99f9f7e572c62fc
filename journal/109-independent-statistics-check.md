# An independent check of estimator version 2

The calibration was tuned on its own families, so it could not show where they end. This check used new generators
and seeds: 114 honest set-ups through `pool`, about 40 with metrics and missing scores, 14 for `compare`, ten files
through the command, and eight jobs on a local cluster. Jobs have 2,000 shards and cells 20 to 150 jobs, so only large
effects are claimed. "se" is the reported `stderr`.

## What broke, and was fixed

| Honest job | Before | After | Change |
|---|---|---|---|
| 5% of tasks cost a thousandth, dealt at random | 12 se off, covers 0%, 91 workers named | 0.0 se, 100%, none | A spread that suits its score is no absurd claim |
| `compare`, after a cache makes 5% of tasks that cheap | "no clear difference" in 93%, covers 0% | right, covers 100% | The same |
| A classifier's probabilities; 10% nearly deterministic tasks | 4 to 108 workers named, in 98% of jobs or more | none | The same; and absurd claims that scatter over three ordinary workers accuse nobody |
| Declared groups of 5 or 10, with 15% easy tasks or lognormal costs | 4.5 to 10 se low | at most 0.23 | Small groups borrow the job's votes |
| The same in groups of 35, like MMLU's subjects | 0.5 to 2.8 se low | at most 0.07 | The same |
| A small suite with n = 200 beside n = 1; or 400 beside 4 on two workers | covers 0% | covers 100%; still 24 to 72 se off | Three reports keep a large n in doubt, and that reading restores cut workers |
| Pass rates rounded to 2 or 3 places, or grades; the failing 2% missing | covers 0% | 96% or more | Scores in 0 to 1 that pass 0.5 show that range, for the missing only |
| `compare`, where passing earns more rollouts | holds the difference by task in 3% | 97% | The pairs get the `sizes` reading that a job has |

Two lessons. Precision has units, so a rule on precision alone convicts whatever is small. And every rule that asks
for three witnesses within a group fails once groups are small: declaring groups made the answer worse.

For small groups we weighed lending the third highest group's fence, which is simpler to bound. It was not built: by a
rough calculation it leaves 0.6 se in groups of 35, and liars who spoil three groups would set it. The job's votes are
lent instead, up to 25 times a group's own fence. The first guess at the claim rule took the nearer of 0 and 1, and so
failed for costs near 1 among costs near 1,000. Either end now serves.

**The price.** With a tenth of 600 workers lying by 50 standard deviations, errors in units of the honest error:

| Groups of | 0.3.0, which has no groups | Before: error, covers | After |
|---|---|---|---|
| 10 | 1.0 | 50 to 56, 28 to 32% | 80 to 108, 100% |
| 35 | 1.1 | 4.8, 80% | 5.1 to 5.6, 95 to 98% |
| 200 | 1.1 | 0.8 to 1.0, 96 to 100% | the same |

Three liars in ten set a group's scale and look near, so they vote. Raising the rank by all the all-far workers, not
half, took 102 to 80. The interval now also cuts, in small groups, workers that are half as far out as the convicted.
The real cure is one scale shared among small groups, which needs a new proof. Of 202 calibration cells that these
changes bear on, rerun on one seed before and after, three moved by over 4%. All are a lie of 2 sd with precision 1e9 at a
pass rate of 85%, which lands near 1: a lone one is named in 60% of jobs, down from 87%, and a worker's widens the interval by
up to 1.55 times. The published tables were not rerun in full.

## What still misses

The interval covers in all of these.

| Honest job, with no groups | Estimate | Jobs that name a worker |
|---|---|---|
| Hard blocks that recur, one worker to each | 3.5 to 33 se off | all |
| A hard stride in half of the job | 17 se | all |
| A fifth of the job on four busy workers, nearly all 0 or all 1 | 36 to 44 se | all |
| A block that costs 100,000 times the rest | cut | all |
| Tasks sorted by cost, in ranges to 100 workers | 1.6 se | 73% |
| A costly block whose tasks vary; eleven uneven suites; both in ranges | 0.2 to 0.5 se | 8 to 17% |
| Task costs lognormal(2) | 0.5 se | none |
| A gain in a scattered noisy half | 3 se | none |

`compare`, after 5% of the tasks fall on workers of their own, finds the right difference but says "no clear
difference" in 98% of runs, since those workers may have broken. It gives the remedy. Dealt at random, it always sees the fall.

The interval misses (covers 0%) in three cases, which `docs/internals/estimator.md` lists: the missing shards are the largest;
the scores have no range and are not within 0 to 1, as percentages; and a latency is pooled over machines of two speeds under
`assignment="random"`.

With a liar in a group of two workers, the group's median is the lie or halfway to it. Judging that group against the
job would cut honest suites, and dropping reports before the survey needs a new step in the proof. It was left.

## The bound

Reading the proof showed no gap. The places looked at were a later metric's first score in a group, a group that loses
its last believed n, the cap shared among metrics, and a report that completes a pattern. A hill-climbing search then tried
122,000 neighbours of 1,500 random jobs, and 39,000 of 576 after the fixes. They had 3 to 2,000 reports, up to 25 groups, three
metrics, every weighting, unscored rollouts and liars. None passed the bound, and 74 jobs came within 10% of it.

It is true but of no use with many small groups: about 260 se with groups of 10, and 2 to 100 with groups of 35.

## Claims that reproduce

The table of 63 honest families, on a fresh seed with 150 jobs a cell, agrees within sampling error, and its bound is
under one standard error on 54 (published: 55). The public results agree after the fixes. Seven final results of the
cluster equal `pool`'s estimate, interval and bound to the bit. No file lost a row without a note.

## Can it be read in one sitting?

No. It is 2,200 lines with 64 named constants and many bare ones, and the bound's arithmetic runs through every rule.
`tests/pooling/obvious.py` can be. Each rule below was switched off alone, on 481 jobs of the calibration's families,
set-ups and liars. Better and worse mean by 0.25 se.

| Rule | Jobs worse, better without it | Verdict |
|---|---|---|
| `PAIR_TYPICALS` (set to `NEAR_TYPICALS`) | 0, 0 | Cut |
| `FEW_REPORTS` | 0, 0; two jobs name other workers | Cut |
| The level for lone reports | 9, 8; 34 name other workers | Buys names, not accuracy |
| `SMALL_JOB` | 0, 0; 20 bounds pass 1 se | Serves only the bound's target, and makes a job of 1,001 differ from one of 1,000 |
| The skew shift; the noise pattern | 9, 3; 5, 1 | They repair the blend, and go if it does |
| The whole blend toward precision | 36, 13 | Earns its place, but is the only source of bias with nothing flagged |
| Bands in step 4 | 4, 1 | Keep |
| Room for rare events | 13, 15; five lose coverage | Keep |

None was cut: 481 jobs cannot see a change of 1% in how often an honest worker is named, which is what the first two
are for. Try them on the full calibration first.
