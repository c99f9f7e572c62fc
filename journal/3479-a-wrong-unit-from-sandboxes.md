# A wrong unit from sandboxes stays open

**Found.** Script `listed-K8-wrong-unit-from-sandboxes`, from an independent test of the listed bugs, run by a model.

**How it showed.** With a name for each rollout, 1% of costs in thousandths gave 14.3 for a true 1.27. The interval held both.

**Cause.** No name has a second rollout, so no worker can be tested.

**Fix.** None. Take a sound fleet on which each rollout has a 1% chance of running away, at a thousand times its cost. Its reports have exactly the same distribution, and its true mean is 11 times as high. Any rule that cuts those scores is as wrong there as the estimate is here.

**Test.** `tests/known_issues/test_verdicts.py`.
