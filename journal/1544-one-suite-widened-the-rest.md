# One suite's change widened every other suite in `compare`

**Found by** an independent test of the fixes to the estimator, run by a model: `numbers8-one-suite-widens-the-rest`. It came with [1543](1543-two-narrow-intervals-of-groups.md), and was in no release.

**How it showed.** One costly suite doubled, and nine got a fifth cheaper. 0.8.0 showed the saving in 34 of 36 suites, and estimator 8 in none.

**Cause.** The room for skew took one slope for the whole job, which the costliest suite set.

**Fix.** Each group has its own slope. It takes the median group's, as far as 1.96 standard errors of its own allow.
No slope counts for more than a quarter, since the differences show the skew of a large change themselves. Without that limit, groups of rare passes that rose fivefold were up to 3.1 times as wide as in 0.8.0, and with it 1.4.

| 100 or 200 comparisons of lognormal costs | Covered by 0.8.0 | Now | Width |
|---|---|---|---|
| The case above, where both show 94% of the savings | 95% | 98% | 1.18 times |
| The same, and the nine do not change | 98% | 98% | 1.02 |
| Groups of 5 rose by a tenth | 91% | 95% | 1.14 |
| The same with σ of 1.5 | 83% | 92% | 1.39 |
| Groups of 5 that did not change, where every other group doubled | 99% | 99% | 1.37 |
| The same, and they fell by a fifth | 81% | 91% | 1.37 |

**Tried.** One standard error covered 93.6% in the third row. Student's t covered 88% in the last, and made the fifth 1.66 times as wide, against 1.45, before the limit.

**Still open.** The two rows under 93% have a test in `tests/known_issues/test_numbers.py`.

**Tests:** `test_a_costly_suite_that_doubles_hides_no_saving_in_the_others` and the next in `tests/pooling/test_paired_readings.py`.
