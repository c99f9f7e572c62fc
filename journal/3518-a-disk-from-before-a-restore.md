# A disk from before a restore made sound nodes delete results

**Found** by an independent test of the operator's tools, run by a model: `operator-disk-from-before-restore`. Every disk was thought lost, so the cluster was started on empty ones and restored. One node then returned on its first disk. All jobs stopped, and 39 of 150 newer results were deleted.

**Cause.** Nothing told the cluster's two lives apart. The old disk's map had the higher version, so every reducer took it, and dropped what that map did not give it. A ledger member had the same id in both lives too.

**Fix.** A first map gets an id, and maps of different lives never replace each other. A reducer whose name has already served in the ledger's life exits, and its supervisor moves its files aside and starts it empty. If only the ledger was lost, an empty node may write a first map before a node with data reaches it. That node's name has not served there, so its map still wins, and keeps both ids. A ledger that is founded on empty disks also gets its own generation and member ids.

The models in `proofs/` describe one life, and did not change. We first thought of leaving such a node stopped. But the runbook says that a node with an old disk catches up by itself.

**After the fix,** an independent test of it, run by a model, found three faults. Nodes of 0.12 and 0.13 could not found a ledger together (`again-backups-mixed-releases-cannot-found`), so the token now has the generation only if every founder knows of that. Two stalls are open: such a disk holds up the ledger if all members start at once (`again-backups-earlier-life-disk-at-cold-start`), and imposes its map under a name that is added later (`again-backups-earlier-life-disk-under-unused-name`).

**Test.** `tests/node/test_earlier_life.py`.
