# A pool's worker that had reported could not be terminated

**Open for spawned workers. Script:** `record-pool-never-terminates`. **Found by** an independent test of the fix in
[832](832-pools-that-outlive-their-client.md), which caused it for forked workers, run by a model.

**How it showed.** A task hung in native code that holds the GIL, and `Pool.terminate()` waited for it.

**Cause.** The last flush is a SIGTERM handler, which needs the GIL.

**Fix.** A forked worker whose parent is there keeps the default handler, since its parent answers for its reports.

**Left.** A spawned worker has no such parent, and has had the handler since [700](700-pool-drops-reports.md). Without it, a spawned pool loses reports in plain
use, which is worse. `faulthandler`'s timer needs no GIL, but cannot be started by a signal. A line to the parent for spawned workers is still to be tried.

**Tests:** `test_sigterm_still_ends_a_forked_worker_at_once`, and `test_sigterm_ends_a_spawned_worker_that_hangs_in_native_code` among the known issues.
