# A deleted job ran again

Found by an independent test of the runbook, run by a model: `runbook-deleted-job-runs-after-accept-loss`.

**How it showed.** After `accept-loss` on a disk that had missed a job's cancel and deletion, new workers got the job's `params`. Nobody could cancel or delete it.

**Cause.** A replica with a deleted job still open waited for its siblings' tombstone, and none had one any more. Schedulers did not ask whether a job was deleted.

**Fix.** A replica cancels any open job that the ledger has as deleted, and erases it once it has closed. No scheduler loads such a job.

**Test.** `tests/reducer/test_missed_deletions.py`.
