# `compare` had no room for skew

**Found by** an independent test of the estimator, run by a model (`numbers5-compare-ignores-skew`).

**How it showed.** Where B used twice A's lognormal tokens, groups of five tasks were covered in about 80%.

**Cause.** The pairs had Student's *t* alone.

**Fix.** The differences are pooled as a job's scores, and take that job's room for skew, as far as the scores' ranges allow.

| 400 comparisons | Covered before | Now | Width |
|---|---|---|---|
| Groups of 5 | 81% | 97% | 1.7 times |
| A job of 30 | 88% | 93% | 1.4 |
| A job of 60, with σ of 1.5 | 84% | 95% | 1.3 |
| Groups of 5, and B uses only 10% more | 87% | 90% | 1.3 |
| Seven layouts of pass rates, the whole job | 94 to 99% | 94 to 100% | 1.0 to 1.2 |

The room is on the far side of a real difference, so no layout lost a point of its power to find one.

**Left open.** In the fourth row, noise gives the differences two tails, which hides much of the skew. See [1543](1543-two-narrow-intervals-of-groups.md).

**Test:** `test_a_comparison_of_skewed_costs_has_room_on_the_long_side`.
