# A convicted worker passed probation on a suite that it ran well

**Found by** an independent test of workers, run by a model: `workers3-probation-on-other-suite`.

**How it showed.** One machine scored only `swe` 0, and was convicted. It passed its trials on `math`, and the next `swe` job counted its zeros.

**Cause.** A verdict kept the task and the metric, and not the group.

**Fix** (`scheduler/task.py`). From format 6, a verdict has the declared group of the block that convicted, and trials are of that group. Other verdicts keep their bytes.

Suites that only `params` tell apart, and groups that are no longer run, [were dealt with later](1561-probation-replays-the-convicting-job.md).

**Test:** `tests/scheduler/test_own_scores.py`.
