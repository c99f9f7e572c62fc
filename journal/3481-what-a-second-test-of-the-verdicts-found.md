# What a second test of the verdicts found

**Found.** The scripts `again-verdicts-*`, from an independent test of these fixes, run by a model.

**How it showed.** Three fixes had gone too far. Two servers of one Harbor model were two models, two prompts over a dataset with numeric ids did not pair, and a sound file with two humps of scores got a far wider interval. The gate also still passed unpaired blanks if only A had a range, and a file that lacked rows of every task.

**Cause.** Every setting named a model, and any number passed for a count. Far rollouts were doubted whoever sent them. A's range was credited where it was not applied, and a file's largest size passed for its plan.

**Fix.** Addresses name no model, and only ids that start low are a count. Far scores that most workers show are believed. The other job's range counts only among pairs, and a size is a plan only if half of the tasks have it.

**Test.** `tests/analysis/test_unlike_sides.py` and `tests/formats/test_several_runs.py`.
