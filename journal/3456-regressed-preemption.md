# Preemptions listed sound tasks as regressed

**Found.** Script `figures-regressed-preemption`, from an independent test of the figures, run by a model.

**How it showed.** `regressed` listed dozens of tasks with the same scores in both jobs.

**Cause.** A task's fall included its influence on the job's correction for age, which comes from other tasks.

**Fix.** It is taken from the task's own scores, with each stand-in at the end that speaks against a loss.

**Test.** `tests/analysis/test_awkward_scores.py`.
