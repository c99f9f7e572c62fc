# One broken link gave a task two schedulers

**Found by** an independent test of workers, run by a model: `workers-one-cut-link-runs-twice`, `workers-one-cut-link-starves-jobs`.

**How it showed.** A job with `none` ran 28 times for 16 shards. With five nodes, 7 of 12 jobs got no worker.

**Cause.** Each reducer chose the scheduler by whom it heard itself.

**Fix.** Heartbeats list whom their sender does not hear. A scheduler that a sibling still hears is not replaced. After about 2 s the link counts as
broken, both ends say so, and every reducer chooses among those with the fewest broken links. Until then, workers that call the far end get 503.

**Test:** `tests/reducer/test_cut_links.py`.
