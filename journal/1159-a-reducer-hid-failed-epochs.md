# A reducer hid failed epochs

Found by an independent test of files, run by a model: `files2-inspect-reducer-hides-failed-epochs`.

**How it showed.** With the best of four epochs, three of which failed, a job was final with a coverage of 1.

**Cause.** Inspect reduces the epochs that have a score, and its reduced score was taken for a whole rollout.

**Fix.** A sample that lacks an epoch has no reduced score, so a second `run` asks it again. Cost: the estimate can differ from Inspect's own, and a note says why.

The script no longer reaches its verdict: it expects a figure from `pool`, which now refuses a log in which no sample has all of its epochs. The test below holds the same case.

**Tests.** `test_the_best_of_two_needs_both_epochs` in `tests/formats/test_same_run.py`.
