# A hung load wedged its worker

Found by an independent test of the connectors' fixes, run by a model: `again-tasks-hung-load-wedges-worker`.

**How it showed.** A model's download hung. The team cancelled that job, and the worker handed back every later job's shards for good.

**Cause.** 0.13 took loads out of draws, so that they cost no score. That left nothing to stop them.

**Fix.** A load goes on while the job that began it asks for it. Once that job is silent and another waits, the load is interrupted, and a process that ignores that exits and is replaced. Inspect's loading thread cannot be interrupted, so it is left behind (`model/preparing.py`).

**What failed.** A fixed 10 s of silence. A job rests for twice as long after each attempt that is handed back, so a slow load would have been begun again while its job was open. The script also missed its 50 s, since the new load began only at the next ask.

An independent test then found that a job which was not waiting at all could end the load (`again-tasks-slow-load-is-begun-again`; `test_a_job_that_is_ready_does_not_end_another_jobs_load`).

**What is left.** While its own job is open, a hung load looks like a slow one, and holds that process.

**Tests.** `tests/worker/test_loading.py`, and `test_a_load_that_hangs_is_begun_again_for_the_next_job`.
