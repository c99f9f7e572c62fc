# Brief draws hid the deaths of long ones again

Found by an independent test of the estimator, run by a model: `clients-brief-half-hides-long-losses`. It was a regression of the last fix in [4200](4200-draws-that-met-their-own-ends.md).

**How it showed.** Passes took 0.3 s, and 3% of the draws failed after 6 s. Machines went one by one, and the whole correction for age was taken back.

**Cause.** Every death was taken for a killing if brief draws took over half of the time, though many deaths were seconds old.

**Fix.** That rule fades from one death past a second to three. Those deaths give the test of ages something to go by.

Biases in standard errors, in eight jobs of 1,000 draws on the real scheduler, with an error of 0.1 to 0.2. Each cell has 0.14's rule, the last one, and today's.

| Long draws among those of 0.3 s | Machines go at a steady rate | Draws kill as they end |
|---|---|---|
| 3% of 6 s | 0.07, 1.32, 0.23 | -1.44, -0.05, -0.05 |
| 10% of 1.5 s | 0.13, 0.83, 0.46 | -0.72, 0.04, -0.20 |
| 1% of 6 s | -0.06, 0.52, 0.33 | Not run |

The table of brief draws in [4381](4381-machines-that-go-as-draws-end.md) did not change. Counting only the old deaths beyond those that killers would give left 0.8 in the second row.

**Test.** `test_the_deaths_of_long_draws_are_judged_though_brief_ones_take_most_of_the_time`.
