# A `from_job` revived a redone worker

Found by an independent test of the core, run by a model: `record-from-job-revives-redone-worker`.

**How it showed.** A job with a task was redone without a worker, and cancelled at once. Its `from_job` counted some of that worker's scores.

**Cause.** A scheduler saves a few more before it hears of the redo. An open job is redone again for them, but a cancel does not wait for that, and late rows were never judged.

**Fix.** A `from_job` leaves out the workers that the earlier job's team redid, as if `without_workers` named them. The new job may deal to them.

**Not done.** The cancelled job, which has no estimate, may still list those scores. If a cancel waited for the redo, a worker that kept reporting could put it off for ever.

**Test.** `tests/reducer/test_verdicts.py`.
