# Liars in groups that few workers ran

Declaring `groups` could make liars count. Errors here are in units of the honest error, at 2,000 shards.

## The cause

Every rule measured a report against its own group's median and upper quartile. Three liars in a group of ten set that
quartile, so they looked near, voted for each other, and were cleared in all their other groups too. With two workers, the
median lay halfway to the lie. Groups with 50 workers or more were safe, since a tenth of the fleet is seldom a quarter of them.

## Options

Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| One scale for all groups | A costly suite spreads 10 to 100 times as far as the rest, and would be cut. |
| A centre without the worker's own reports | Two workers accuse each other equally. It also needs a span for every worker and group. |
| The centre of the worker nearest the other groups | One new report from a new worker could become the centre, which ruins the bound. |
| The ungrouped verdict, wherever a group looks like the job | It convicts a mildly harder suite that has workers of its own. |
| **The ungrouped verdict, against workers that their groups do not bear out** | Chosen: `appeal.py`. |

The ungrouped verdict is already as good as 0.3.0's, and already has spans. Its one fault is that it convicts whole suites.
So the second test need not be sharp, or even fair to honest workers near the job's centre: it only has to clear a worker who
is like the rest of its group. It counts distance from the group's quartile on the job's side, which breaks the tie between two
workers. Jobs with no groups, or with 50 workers in each, skip it. The others run steps 1 to 3 twice.

| Gaussian scores, 20 jobs | Without | With |
|---|---|---|
| A tenth of 600 workers at +50 sd, groups of 10, dealt at random | 73 | 1.11 |
| The same, groups of 35 | 5.0 | 1.06 |
| The same, groups of 10, dealt in ranges | 262 | 8.6 |
| One of a group's two workers at +7 sd | 32 | 1.03 |
| The same at 1e49 | 3e50 | 1.12 |

With five groups, the cells worse than 0.3.0 fell from 214 to 32 of 1,880 (on another seed). The last row also needed the group's centre held
near the anchor: offsets from a centre of 5e48 have no digits left for the honest reports.

## The price

On 12 jobs each, the appeal changed no bias, name or width in the 37 honest set-ups with groups. Of 48 more with groups of 10 or
35 it clearly changed five, all with a few extreme tasks in a few groups: bias by at most 0.12 standard errors, and one or two more jobs of
12 named a worker in three of them. Three extreme tasks in a row are exactly what a liar sends. At first up to a quarter of jobs
with groups of 10 named one, so a worker with under eight reports, in a group of under five workers, is now named only among other liars.

The bound is looser where workers have a suite to themselves: 0.93 to 1.34 standard errors at worst in the set-ups, and 3 to 750
with groups of 10 in ranges. The first span treated a worker and its group's mean as independent, and took a bound of 2 to 2,100.
Writing the excess as the worker's share against the others' cured that.

## What the new cells showed

The calibration had no small groups. Adding them showed a worse fault: dealt in ranges, a liar runs whole groups alone, and was
counted 250 standard errors off with an interval that covered 0%. Nothing in one job tells this from a run of hard suites, so the
estimate stands. But where the ungrouped verdict convicts a worker that ran two groups, or one and was cut anyway, the interval now holds the
reading without them, and covers 86 to 100%. One such group is not enough: that is the honest set-up "hard queue 12%, 8 workers".
So a liar that ran about one group (50 workers, groups of 35), or neighbours that share one (600 workers, groups of 10), still escape
the interval, which covers from 0% and from 24%.

The job's fence is not applied, only its verdict on workers. An honest group with a few costly tasks on two workers has no three
witnesses in the job, and would be cut. That leaves anonymous absurd claims, and liars who scatter near the truth, to each group's own fence.

## Idle rules

`PAIR_TYPICALS` changed no name or flag count in 2,520 honest jobs, and is gone. `FEW_REPORTS` changed nothing in 540 jobs of the
work-stealing set-ups, for which we guessed it was meant, so it went too. That was wrong: the full calibration then named an honest
worker in 3.2% of jobs with a hard block in ranges, against none with the rule. It is back.
