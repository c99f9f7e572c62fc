# A held upgrade kept a banned worker's scores

**Found** by an independent test of nodes and upgrades, run by a model (`nodes-held-upgrade-keeps-banned-scores`).

**How it showed.** A banned worker's zeros stayed in a final result, under a sound worker's name.

**Cause.** Workers shared shards, though a report of format 7 names only one.

**Fix.** In such a job every attempt runs its whole shard. If a shard still has several workers' draws, only those of the one that got furthest count, and the shard is `retried`.

**Test.** `tests/scheduler/test_held_upgrade.py`.
