# After a checkpoint or a copy, a redo of another job's worker answered 200

**Found by** a model's reading, in [1288](1288-a-redo-of-another-jobs-worker.md).

**How it showed.** It voided nothing, and undid a `close`.

**Cause.** A copy did not say whose reports had been beaten, so its receiver went by the names of all its jobs.

**Fix.** A whole copy lists those workers, and a replica goes by the job's own alone. A saved report reached a quorum, so any quorum has a replica that knows its worker.
A copy by an earlier release has no such list. After one, a worker whose reports were all beaten and then dropped may get 422, which changes nothing.

**Tests:** the last in `tests/reducer/test_redone_workers.py`, and `test_a_rewritten_job_knows_the_workers_of_dropped_reports`.
