# Programs that an upgrade had left behind dropped changed labels

**Found** by an independent test of the operator's tools, run by a model: `ops-old-restore-erases-labels` and `ops-old-node-writes-backup`.

**How it showed.** A `restore` by the `clippool` of 0.13 was refused, but had first erased changed labels from the running cluster. A given-up node of 0.13 came back, took the backup's turn, and dropped them from the series.

**Cause.** Only the partition map shuts an earlier release out. Both programs decode amendments and write them back, and neither reads the map first.

**Fix.** Released programs cannot be changed, so each is stopped by something that it already reads.

- From format 13, the number of the latest amendment has words before it. An earlier release fails on them before it writes, and its error shows them. `restore` and `confirm-shares` now read the map first, for the next time.
- From format 13, a node tells the others of fewer than no failures, the fewer the later its format. By its own rule, the node that is left behind then gives up the turn. It still can take the turn while an upgrade is held.

**Test.** `tests/migration/test_left_behind.py`.
