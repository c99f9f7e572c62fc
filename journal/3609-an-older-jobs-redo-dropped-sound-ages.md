# A redo in an older job took the ages of sound workers' draws

**Found** by an independent test of the fix in entry 3601, run by a model (`again-draws-old-job-redo-drops-sound-ages`). It was a regression of that fix.

**How it showed.** After a worker that had lost nothing was left out of a job that 0.13 ran, 131 preempted draws became unknown.

**Cause.** Such a job names a rollout's first loser only in `dealt_to`. The list of voided losses and the fold both dropped that, and an age with no worker becomes unknown.

**Fix.** Both now name that worker first. A redo's decision keeps the name once the cluster has format 12.

**Test.** `tests/reducer/test_relisted_losses.py`.
