# An older backup mended a loss that a newer one listed

**Found by** the work on [1230](1230-a-whole-copy-hid-a-loss.md), and repeated in the seeded simulation's reducers.
An independent test of the fixes to storage, run by a model, also saw an older backup end a 410: `core4-older-backup-lifts-410`.

**How it showed.** A backup listed a job as lacking its late reports. After its restore, an older backup with only some of them ended the 410.

**Cause.** The list said nothing of the rows that were lost.

**Fix.** The backup's header also has the digests that the replicas listed for such a job, and a restore notes each as lost. So another backup needs the same proof as in the first cluster.
Earlier releases ignore the new fields.

**Where no digest is left,** as for expired reports, or in a backup of 0.7, any backup still gives what it has. Two histories: a late report came between the two backups, or none did.
Both files are the same in each. Refusing would keep every restore from bringing expired reports back.

**Cost.** The proof is not complete, as in 1230. A restored loss also has several tags, and a replica that is rebuilt from it inherits only their sum, so a quorum must mend that one.

**Test:** `test_a_loss_that_a_backup_lists_needs_the_same_proof`, in `tests/reducer/test_late_proofs.py`.
