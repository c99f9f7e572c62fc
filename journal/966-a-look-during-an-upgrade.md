# A scheduler and its replicas could differ on a look

**Found by** a model's reading of the code, as a lead on rolling upgrades. It is shown with scripted replicas, and was not run on two releases.

**How it showed.** A scheduler that finds the goal met deals no further. Replicas of another release pool by other formulas, and may leave the job open. `wanted()`
then ended its loop, too.

**Fix.** If a job that is not held is still open a minute after it seemed to meet its goal, the scheduler and `wanted` go on to the next look. `wanted` says `done` only
once such a job has closed.

A scheduler of 0.5.1 or 0.6.0 cannot be changed. Its job waits until that node is upgraded or stopped, or until the replicas agree with it.

**Test:** `tests/scheduler/test_stopping.py`.
