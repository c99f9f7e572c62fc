# A pool's children died with reports queued

Found by an independent test of the clients, run by a model (`clients-pool-drops-reports`). `with multiprocessing.Pool()` lost 4 to 20 of 80
reports, with no word.

**Cause.** The pool ends its children with SIGTERM, and only an exit hook flushed a child's queue.

**Fix.** A child tells its parent of each report before `report` returns, and again once it is saved (`client/relay.py`). The parent sends
what stays open for 0.25 to 0.5 s, or at its own flush. This also covers SIGKILL. It costs a datagram for each call and each receipt in a
child.

A spawned worker has no such socket, so it flushes at SIGTERM (`client/termination.py`). A plain handler would hang the pool's `join` while
the worker is in a long C call, so the signal also wakes the client's thread, which ends the process. [1001](1001-a-line-for-every-child.md) replaced that handler with a line to the parent.

Two designs were rejected unbuilt. With the parent as the only sender, a child that outlives it could not report. Files in a temporary
folder need polling, and outlive a killed parent.

**Test.** `test_a_parent_answers_for_a_child_that_is_ended`, `test_a_spawned_worker_flushes_when_its_pool_ends_it` and
`test_threads_pools_and_signals_lose_no_report_while_nodes_fail` in `tests/client/test_every_report_ends.py`.
