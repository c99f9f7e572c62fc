# A redo voided other workers' reports

Script: `known-K4-redo-voids-other-workers`. Found by reading journal 151, and reproduced by an independent test, run by a model.

**How it showed.** A redo of one worker also voided shards for which two others had vied while a replica was cut off.

**Cause.** The named worker's report might have been hidden behind a winner that too few replicas had, so every such shard was voided.

**Fix.** Those winners travel with the redo's proposal, and each acceptor keeps them. A quorum then has them, so the hidden report can never count.
While a node of 0.5.1 remains, the old rule holds.

**Test.** `tests/protocol/test_redo.py`. The seeded simulation no longer allows a contested shard in a redo.
