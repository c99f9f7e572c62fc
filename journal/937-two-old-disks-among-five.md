# Two old disks among five replicas lost final results

**Script:** `record2-five-replicas-two-old-disks`. **Found by** an independent test of recorded requests under faults, run by a model.

**How it showed.** Jobs closed on three of five replicas. Two of those came back on old snapshots while the third was down, and voted at once. Ten of 40 final jobs were 404, and
closed again with other estimates.

**Cause.** A replica voted once it had one whole disk more than a quorum. That is all of three, but four of five, which allows for one old disk where two are promised. The model
had one bad disk at any size.

**Fix.** Short of a sure majority, it needs every disk. The ledger's guard already did.

**Cost:** with five replicas, two nodes that restart while a third is down now wait for it, or for `recover --without`.

**Tests:** `tests/protocol/test_recovery.py` tries every mix of disks for three, four and five slots. In the model, `ONE_SPARE_DISK_IS_ENOUGH` is the old rule, and `five slots, two bad disks` holds in 30 million states.
