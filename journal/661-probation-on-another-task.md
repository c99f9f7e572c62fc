# A convicted worker passed probation on another task or metric

**Found by** an independent test of workers, run by a model: `workers-probation-on-other-task`, `workers-probation-lacks-metric`.

**How it showed.** The conviction was lifted with the fault unchanged, and the next result counted its zeros.

**Cause.** Every task's scheduler began a probation, and a trial fell back to the job's first metric.

**Fix.** Only the task that convicted holds trials, on jobs that judge the same metric. With no such job, the worker stays out until `clear`.

**Test:** `tests/scheduler/test_own_scores.py`.
