# A `from_job` forgot its unvouched workers

Found by an independent reading of the core, by a model. It had no script.

**How it showed.** A job counted the scores that its earlier job had from a worker in `unvouched_workers`, and did not name that worker.

**Cause.** The list is in a job's notes, and a `from_job` took only its reports, code and lost draws.

**Fix.** The new job begins with those of the names whose reports it takes.

**Test.** `tests/reducer/test_verdicts.py`.
