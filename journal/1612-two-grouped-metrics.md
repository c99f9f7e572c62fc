# Two `grouped` metrics gave the key of one and the weights of the other

**Found by** an independent test of the clients and connectors, run by a model: `sdk8-grouped-wrong-key`.

**How it showed.** `pool` gave 0.45 and the live job 0.81, for Inspect's 0.833.

**Cause.** The key was the first of any figure, and a figure with `all=False` passed for a total.

**Fix.** The key is that of the first mean, and such a figure is no mean.

**Test:** `test_the_groups_that_weigh_alike_are_those_of_the_figure_that_says_so` in `tests/formats/test_inspect_resumes.py`.
