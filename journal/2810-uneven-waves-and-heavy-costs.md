# Uneven waves and heavy costs in many small shards

**Problem.** Entry 2511 left a bias of 0.3 to 1.3 standard errors in jobs of 10,000 shards or more, with two to four rollouts each. Its causes were guesses.
We found them by giving each censored rollout its true first draw, one step of the correction at a time. Every figure below is a bias in standard errors, on 10,000 shards.

## The causes

| Jobs | Before | The cause | Its part |
|---|---|---|---|
| Four rollouts in order, and twice the whole fleet goes | 0.57 ± 0.10 | **An earlier sibling is no fair heir.** Its length is what set the age at which the wave hit the next rollout, so it is never longer than the wave's time | 0.41 |
| Two rollouts, and a wave on the hardest tasks | -0.52, and 0.34 for costs | **The heirs were of tasks that the wave had spared,** and the task's other score was followed with a slope of 1 | all |
| Two rollouts of heavy-tailed costs, steady | -0.45 ± 0.17 | **Values were clipped too soon.** The limit was twice a score's distance from its report's mean, but a value is its distance from the *other* scores, which with two rollouts is twice as large | -0.24 |
| | | **Long stand-ins were used,** which only slow tasks get | -0.26 |
| | | **The guess past the oldest finished draw overshot,** which hid part of those two | +0.48 |

## What each change gains

Each column adds to the one before. There are 24 to 100 jobs in a cell, so the errors are 0.01 to 0.13.

| Jobs | U as it was | Long stand-ins first | Later siblings first | A fitted slope | Later siblings only |
|---|---|---|---|---|---|
| Whole fleet, x 4, slow failures | 0.58 | 0.40 | 0.26 | 0.39 on other seeds | 0.06 to 0.29 |
| Whole fleet, x 4, slow passes | -0.76 | | -0.44 | -0.22 to -0.37 | -0.05 |
| The same two, with tasks alike | | | | 0.57, -0.40 | 0.01, 0.14 |
| Whole fleet, x 4, costs | -0.23 | -0.12 | -0.07 | -0.06 | -0.36 |
| Hardest, x 2, slow failures | -0.50 | -0.18 | -0.18 | -0.01 | 0.05 |
| Hardest, x 2, costs | 0.34 | 0.00 | 0.00 | 0.00 | -0.03 |

The last step makes costs worse, since two errors had cancelled. We took it because it is exact where tasks are alike, so that what remains has one cause.

- **E or U is now chosen by the preempted rollouts' tasks,** and not by their stand-ins' scores. Under even preemption the tasks' other scores, their lengths and the rollouts' turns are those of the heirs, to within chance.
  Under the waves they lie 5 to 37 errors apart. The old test took steady preemption of heavy costs for a wave (0.23 deviations), and missed the wave on the hardest tasks (0.03).
  Single draws have no siblings and keep the old test, at 0.25 where there is no range. That took heavy costs from -0.69 to -0.07.
- **Both corrections start at 1,024 reports of up to four rollouts,** and not at 32,768. At 4,000 reports the old way still gave 0.57 and -0.34.
- **The guess** fits a Pareto index to the 32 longest rollouts and those censored among them, and takes its level and slope from them too. Heavy costs went from 0.25 and 0.29, with the limit fixed, to -0.05 and 0.07 ± 0.08.

**What failed.** A slope fitted over all ages was far from 0 where tasks are alike, since both scores follow the age. It is now fitted among the heirs of one rollout.
Adding the difference between long stand-ins and earlier siblings once, as a jackknife would, gave biases up to 16. With a fitted factor it overshot by as much as it cured. Anchoring only the guess's level did nothing.
The old room for unlike heirs made U's interval three times as wide, so U has a fixed room of 0.05 deviations on the weight that crosses tasks.

**The price** is a looser `clip_bound` in those jobs, since it must hold for either correction, and U has few heirs. It grew from 0.9 to 2.5 standard errors under an even wave, and from 2.4 to 18 with heavy-tailed lengths.

## What no estimator can remove

After a wave that takes every draw of some age, only stand-ins show what such draws score. A task that runs long with the chance s gives a long stand-in with the chance s, so the heirs are of slower tasks than the censored.
Reports show only moments of s from the second up, and the mean needs the first. `tests/pooling/test_limits.py` has two models whose reports have exactly the same distribution, and whose pass rates are 0.200 and 0.133.
Any estimator is off by half of that for one of them, which on 10,000 shards is about ten standard errors. The benchmark's smooth worlds keep up to 0.43 on 10,000 shards, and 0.57 on 33,000, and none where tasks are alike.
An estimator tuned to those worlds could do better on them, and would do worse on others. A scheduler could rerun each rollout until it outlasts its lost draw. That costs one more draw for every rollout at risk, where 5% is allowed.

Draws older than any that finished are the other such part. With heavy costs, the cost beyond the largest one seen is 0.27 standard errors, and a world in which it is nothing sends the same reports.

## The low end of `interval_these_tasks`

A known answer had been loosened to a bracket, because the end was 0.679 and its formula gave 0.670. The formula was right. Where the interval for these tasks is no narrower than Student's, it uses that margin, 0.0173 after the missing tenth.
But the missing shards' error of 0.047 was added in squares to the bounded scores' wider margin, 0.0335, and only the growth was carried over: 0.72 - 0.0173 - (0.0578 - 0.0335) = 0.678. Both now use one margin, and the test has its formula again.
