# In a `from_job`, a redo of another job's worker answered 200

**Found by** an independent test of the core, run by a model: `core5-redo-of-stranger-undoes-close`.

**How it showed.** It voided nothing, and undid a `close`.

**Cause.** Reports that were taken over counted as a copy from a peer, for which [1288](1288-a-redo-of-another-jobs-worker.md) goes by all names.

**Fix.** They do not, since they have beaten no rival in this job. A real copy is [1522](1522-a-copied-job-knew-every-worker.md).

**Test:** `test_a_job_that_took_reports_over_refuses_another_jobs_worker_too` in `tests/reducer/test_redone_workers.py`.
