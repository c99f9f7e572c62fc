# A whole backup could not mend late reports that 0.7 had stored twice

**Script:** `core4-full-backup-cannot-mend-resent`. **Found by** an independent test of the fixes to storage, run by a model.

**How it showed.** Every replica lost a job's late reports, one batch of which had been resent under 0.7. The backup had them all, yet the 410 stayed.

**Cause.** The proof of [1230](1230-a-whole-copy-hid-a-loss.md) needs the lost chain's tag. Earlier releases added each repeat to it, and a backup has no repeats.

**Fix.** If a copy's rows do not give the digest that its replica listed, the backup's header keeps that digest. A restore mends a hole, or a whole chain, with that tag.
Earlier releases ignore it.

**Cost.** A backup hashes each job's late reports.

**Limits.** A backup that 0.7 took has no digests. A lost repeat and a lost report that the backup lacks then leave the same files, but for a hash of bytes that are gone.
The proof also fails if the hole is in the middle of such a chain, and more reports came after the backup. A restore into a new cluster gives what the backup has.

**Test:** `test_a_whole_backup_mends_late_reports_that_were_stored_with_repeats`, in `tests/reducer/test_late_proofs.py`.
