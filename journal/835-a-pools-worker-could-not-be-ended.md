# A pool's worker that had reported could not be terminated

**Script:** `record-pool-never-terminates`. **Found by** an independent test of the fix in
[832](832-pools-that-outlive-their-client.md), which caused it for forked workers, run by a model.

**How it showed.** A task hung in native code that holds the GIL, and `Pool.terminate()` waited for it.

**Cause.** The last flush is a SIGTERM handler, which needs the GIL.

**Fix.** A forked worker whose parent is there keeps the default handler, since its parent answers for its reports.

Spawned workers kept the handler until [1001](1001-a-line-for-every-child.md).

**Test:** `test_sigterm_still_ends_a_forked_worker_at_once`.
