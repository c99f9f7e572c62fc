# A small equal group had too little room in the job's intervals

**Found by** an independent test of the estimator, run by a model (`numbers3-these-tasks-small-equal-group`, and a lead).

| How it showed | Cause | Fix | Covered now |
|---|---|---|---|
| With a suite of 10 tasks at 2%, `interval_these_tasks` covered 60% | The three unseen rollouts were spread over the job | They are in the group where a rollout counts most | 60 of 60 |
| With 2 or 3 lognormal costs as half of the job, `interval` covered 71 to 78% | The group's room for skew never reached the job | A group under 60 shards passes its room on, as far as the range allows, times its share and the square of its expected part in the job's variance | 99% or more |

Without the limit of the range, two groups of ten pass/fail tasks got intervals 31% wider on average.

**Cost.** Such a job's interval is as wide as its small group makes it: with lognormal costs of σ 1, 4 times wider for three shards and 1.3 times for ten. With σ 1.5 it is 19 and 6 times.

**Left open.** Two or three skewed tasks that happen to agree send what a group of like tasks sends. If no other group shows that shape, the job and the group are covered in 83%.
Two or three tasks that mostly score 0 or 1 are covered in 87 to 91%. The first has a test in `tests/known_issues/test_numbers.py`.

**Tests:** `tests/pooling/test_fleets.py`.
