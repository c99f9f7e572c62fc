# A saved rollout was wanted

Found by an independent test of the replicas, run by a model, as a lead with no script.

**How it showed.** `/rollouts/wanted` listed a rollout that had been saved.

**Cause.** A whole report came between the read of progress and that of the rollouts, and hid them.

**Fix.** Progress is read again if any shard was partial.

**Test.** `tests/reducer/test_races_with_reports.py`.
