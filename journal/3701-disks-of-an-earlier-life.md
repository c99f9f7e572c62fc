# Disks from before a restore stopped the cluster

**Found** by an independent test of [an earlier fix](3518-a-disk-from-before-a-restore.md), run by a model.

`again-backups-earlier-life-disk-at-cold-start`: such a disk had the furthest ledger log, so one sound member waited for a quorum with it, for good. Logs of different foundings were compared by position.
The roster now has etcd's id of the ledger, and any other log counts as empty. The roster's generation would not do: a node that loses `known.json` has a sound log and no generation.

`again-backups-earlier-life-disk-under-unused-name`: under a name that had not served, such a disk imposed its map. That was allowed because an empty node might have written a first map when only the ledger was lost.
[None does now](3700-a-lost-ledger-took-an-old-map.md), so from format 12 a map of another life never wins. A node that the new life lists sets its files aside. One that it does not list waits, and keeps them in place.

**Tests.** `tests/node/test_earlier_life.py` and `tests/reducer/test_lost_ledger.py`.
