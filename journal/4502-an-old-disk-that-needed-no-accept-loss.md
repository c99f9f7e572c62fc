# After `recover --without`, the series erased what an old disk had forgotten

**Found** by an independent test of the operator's tools, run by a model: `ops-old-disk-without-accept-loss`.

**How it showed.** One disk was lost and another was put back from a copy. After `recover --without` no node asked for `accept-loss`. A job closed with 10 of its 39 reports, and the series dropped the rest.

**Cause.** The writer kept the pieces of closed jobs only after `accept-loss`.

**Fix.** It also keeps them once a node is given up.

**Still open.** If most disks are put back from copies and no command is needed, nothing tells the writer. Nor does it if the node is taken back before the writer's next round, as an independent test of this fix showed (`again-calls-returned-node-hides-recovery`). It would have to compare each result with its pieces, which is not built. `tests/known_issues/test_backups.py` shows that.

**Test.** As in [4501](4501-a-new-writer-dropped-forgotten-reports.md).
