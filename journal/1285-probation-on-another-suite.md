# A convicted worker passed probation on a suite that it ran well

**Found by** an independent test of workers, run by a model: `workers3-probation-on-other-suite`.

**How it showed.** One machine scored only `swe` 0, and was convicted. It passed its trials on `math`, and the next `swe` job counted its zeros.

**Cause.** A verdict kept the task and the metric, and not the group.

**Fix** (`scheduler/task.py`). From format 6, a verdict has the declared group of the block that convicted, and trials are of that group. Other verdicts keep their bytes.

**Cost.** If no later job has that group, only `clear` frees the worker.

**Still open,** for suites that only `params` tell apart. Two histories: the next job's `params` differ by a suite, and its shards show nothing of the fault. Or they differ by a checkpoint, as every job's do, and
a worker that waited for the same `params` would never return. The scheduler cannot read them.

**Test:** `tests/scheduler/test_own_scores.py`. The open case is in `tests/known_issues/test_workers.py`.
