# Faint shifts that a whole job's pairs did not show

## In both jobs, dealt at random

**Found by** an independent test of the fixes to the estimator, run by a model: `numbers8-random-deal-hides-both-shifts`. `compare` gave a false verdict in 12 of 40 pairs.

**Cause.** With two layouts, each job's workers show only their own half of the shifts, and [1489](1489-shifts-in-both-jobs-cancel.md) tested each half alone.

**Fix.** Both jobs also get room if each one's covariance with the pairs passes 1 standard error, and the two add up to 4.

| 300 comparisons: shards and rollouts, workers, what a tenth keep | 0.8.0 | Before | Now |
|---|---|---|---|
| 2,000 of 20, 600, 70% | 47% | 68% | 94% |
| 800 of 10, 200, 60% | 74% | 79% | 95% |
| 1,000 of 20, 300, 60% | 70% | 80% | 99% |
| 600 of 5, 60, 60%, in one layout | 80% | 89% | 89% |
| 1,000 of 1, 100, 40%, in one layout | 64% | 66% | 68% |

The limits were chosen on other seeds.

**Cost.** In nine honest layouts, at most 3.7% of comparisons are wider, and the mean width grows by 4% at most. If 1% of one job's workers lie outright, 17% are, and it grows by 44%.

**Tried.** The pairs' own two tests, added up, covered 82 and 85% in the first rows.

**Test:** `test_two_jobs_dealt_at_random_in_which_other_workers_are_shifted` in `tests/pooling/test_paired_readings.py`.

## In a goal's last look

**Found by** a simulation of the benchmark's tasks, run by a model. With a tenth of 600 workers keeping 70%, the last look covered 86%.

**Cause.** To spare 1% of outright liars, its test dropped the 1% of workers that differ most, which also dropped much of the sign of a shifted tenth.

**Fix.** They count as much as the next one does. It covers 93%. **Cost:** with 1% of liars and no change, 37% of last looks said `within`, from 47%, before the fix above.

**Test:** `test_room_for_a_few_liars_does_not_hide_a_shifted_tenth_from_a_last_look`.

## Still open: half a deviation

A tenth of 600 workers keep 80% of their passes on tasks of every difficulty, in 2,000 shards. That is about half a pair's deviation. `compare` covers 31%, and a last look 66%.
The bias is 2.5 standard errors, but the variance between workers is under 2 of its own. So a sound fleet with a slightly worse model often sends the same reports.
If a tenth of a baseline's 300 workers keep 80%, goals cover 78%. All but 4 points of the misses come at the last look.

A last look's test at 1 standard error, with no worker left out, covered 88%. But honest `within` fell from 95% to 81%. An early look's room covered 98%, and left 31%.

Its tests are in `tests/known_issues/test_numbers.py`. For conviction by the scheduler, see [967](967-the-scheduler-measured-for-0-7.md).
