# Two leads on the estimator

**Found** by independent tests of the figures, run by a model, which had no scripts for them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With no range, a pass rate came out as 1.6. In 1,500 small jobs with wild ages, 328 left the range | A guess followed the trend of scores with length past 1, and only a declared range stopped it | Scores that are evidently passes keep their guesses and their estimate in their range. `clip_bound` allows for a neighbour on which they are not | `tests/pooling/test_crashes.py` |
| A tag that a cut helper mostly ran had an interval of 0.74 to 0.87, though its mean with that helper was 0.68 | The room for a reading of single rollouts was spread evenly over its group | The room goes to the reports that the reading moves | `tests/analysis/test_awkward_scores.py` |
