# Open: a parent does not raise for a spawned worker's unsaved reports

This bug is open. A model found it while fixing [700](700-pool-drops-reports.md). If the cluster is out of reach when a pool ends a spawned worker,
the worker logs its unsaved reports after 2 s, and the parent's `close` raises nothing. With no spool, they are lost.

**Cause.** Only a forked child inherits the socket to its parent.

**Not tried.** A pickled `Client` could carry the socket, but a worker that makes its own `Client` would need an address at which its parent always listens.

**Test.** `test_a_parent_raises_for_a_spawned_workers_unsaved_reports` in `tests/known_issues/test_clients.py` is expected to fail.
