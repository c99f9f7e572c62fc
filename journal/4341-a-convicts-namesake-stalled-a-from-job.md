# A convict's namesake stalled a `from_job`

**Found** by an independent test of the promises, run by a model (`record-namesake-convict-stalls-from-job`). It came with this release's fix for another team's convicts, and was never released.

**How it showed.** Team a's own worker was convicted. A sound worker of the same name served teams a and b. Team b's `from_job` voided each of that worker's scores, until its deadline.

**Cause.** Another team's verdict matched every report whose token included that team. The scheduler rightly went on dealing b's job to the worker, so each score brought another redo.

**Fix.** Such a verdict matches only the reports of workers that cannot run the job.

**Test.** `tests/reducer/test_verdicts.py`.
