# A worker's old error outlived a redo

Script: `workers-stale-failure-after-redo`. Found by an independent test of the workers, run by a model.

**How it showed.** The result gave the error from before the redo.

**Cause.** See [512](512-a-failure-from-before-a-redo.md).

**Fix.** The same.

**Test.** `tests/reducer/test_generations.py`.
