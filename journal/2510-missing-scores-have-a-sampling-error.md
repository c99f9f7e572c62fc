# Missing scores have a sampling error

**Problem.** Entry 2370 gave unknown draws the sampling error of their extreme, and left missing scores without it. If exactly the worst scores are missing, the truth lies at the very end of their room,
and their number is chance. Of 45 kinds of job, `interval` covered under 93% in 16, `interval_these_tasks` in 24 and `compare` in 23.

**Choice.** Unscored rollouts join the unknown draws in each extreme. Shards that are missing whole add g (1 - g) D² / k to the variance, by group. For these tasks, k counts rollouts.
In a comparison, the gaps join the pairs as tasks of the sample. No other design was built.

Two smaller faults went with it. A comparison now looks for open scores in `low` and `high`, which a stored baseline has, and not in `redrawn`, which it lacks. And the added margin is kept apart as `scatter`,
so that a look and Holm's correction scale it to their stricter levels. Before, it stayed at 95%.

`python -m benchmarks.unknown_draws --no-stand-ins --seed 2510`, a seed that nothing was tuned on. Before has the first 150 jobs of each kind, and after has 400.

| | Worst kind before | After | Width, median kind | Width, worst kind |
|---|---|---|---|---|
| `interval` | 70% | 96.0% | 1.05 times | 1.23 |
| `interval_these_tasks` | 58% | 93.2% | 1.07 | 1.43 |
| `compare` | 57% | 92.0%, and 94.0% in the next worst | 1.08 | 2.09 |

With `--questions --seed 2514`, on the nine kinds that have one or four rollouts and a tenth missing, the worst kind covered 96.2% as a figure, 96.2% at all of a goal's looks at once, and 97.0% against a baseline.
The test that `rank` makes among 20 jobs covered 99.8% or more in eight kinds, for a nominal 99.7%. On single costs it covered 98.5%, since a count's skew matters more that far out.

**What stays.** The 92.0% is the kind that entry 2370 also left: 20 rollouts, and 1% missing, nearly all in a few tasks. A sample that has met none of those tasks cannot know of them.

**Tests.** Three tests let an end move by one to two times its room. They now demand the end of an ordinary job that reported the extreme scores, to 12 digits.

## The older cases, on fresh seeds

`benchmarks.record pairs 400 251000` and `benchmarks.small_samples --seed 2515`, with 400 jobs each.

| Case | Covers |
|---|---|
| `compare`, with a tenth of the workers slightly off | 98.2% if `avoid` is ignored, 94.8% if it is followed, and 34.8% with no record |
| A goal, with two fifths off | 100% either way, and 0% with no record |
| Groups of one shard | 100% |
| Small or tied groups of bounded scores | 96.8 to 100% |
| A partly broken worker in a group | 95.0 and 96.2% |
| `compare` on five skewed costs | 94.5 to 100% |
