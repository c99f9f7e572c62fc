# A parent did not raise for a spawned worker's unsaved reports

Fixed in [1001](1001-a-line-for-every-child.md). A model found it while fixing [700](700-pool-drops-reports.md). If the cluster is out of reach when a pool ends a spawned worker,
the worker logs its unsaved reports after 2 s, and the parent's `close` raises nothing. With no spool, they are lost.

**Cause.** Only a forked child inherits the socket to its parent.
