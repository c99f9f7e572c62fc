# A job that closed just after a ban counted the banned worker

**Found by** an independent test of workers, run by a model: `workers-ban-then-close`.

**How it showed.** `ban` and then `close` gave 0.62 to 0.76 for a true 1, in 10 of 10 jobs.

**Cause.** Only a live scheduler applied verdicts, later, and from a copy that could be empty or stale. Nothing checked them at the close.

**Fix.** A verdict or its lifting is a ruling with an order, and every reducer keeps the latest on each worker. It reads them from the ledger before
it votes, and reducers pass them to each other. A reducer that learns one asks for a redo of its open jobs. `ban` returns once a quorum of every
partition has done so, and has finished any close that was under way. Promises carry rulings, and the proposer checks the merged reports before it
chooses a result. Replicas and the scheduler derive the redo's request from the generation, so the job is redone once. To the model this is an
ordinary request for a redo, so it is unchanged. The costs: `ban` and `clear` answer 503 while some partition has no quorum, and every reducer polls
the ledger, six times a second between them at most.

**Test:** `tests/reducer/test_verdicts.py`.
