# A shared pool spent for the job that first used it

**Found by** an independent test of the runner, run by a model: `runner-pool-spends-for-first-job`.

**How it showed.** A job that cost $3 was charged $16, and ended incomplete on its budget.

**Cause.** A fork keeps the context of the rollout that made it, and sent that job's name with every amount for ever. A call that outlived its rollout was charged to whichever job ran next.

**Fix.** Each call to an executor or a `multiprocessing.Pool` carries its job, and that job pays. The job is kept by thread and process, so that no task or fork inherits it.
An inherited context names a draw, and counts only while that draw runs.

**Test:** `tests/worker/parts/test_spenders.py`.
