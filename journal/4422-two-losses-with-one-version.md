# Two accepted losses with one version

A model that read the fix of [4106](4106-a-series-erased-forgotten-reports.md) suspected this. It was reproduced with the real writer and an altered map, and not on real disks.

**How it showed.** If the ledger's disks go back too, a second `accept-loss` can get the same version of the map as the first. The series' writer took it for the one that it knew, and marked no job as kept.

**Cause.** The writer remembered the last accepted loss even after the map had gone back to before it.

**Fix.** It follows the map back. That takes one round between the nodes' return and the command. A ledger that lost its map needs none, since it skips a random number of versions.

**Test.** `tests/backup/test_writers.py`.
