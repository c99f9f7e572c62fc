# A member that missed a start never heard of it

**Found** by an independent test of the replicas, run by a model: `replicas-restart-waits-after-missed-start`. With two of five members down, a third's restart waited for good.

**Cause.** Among five, a member starts once most have heard of it. The others asked only for starts that they lacked, and never for one that was stale.

**Fix.** A running member repeats its announcement until each voter has answered. `proofs/members.pml` already had that step. Polling every few seconds would have done too, but would keep an idle cluster busy.

**Test.** `tests/node/test_stuck_ledger.py`.
