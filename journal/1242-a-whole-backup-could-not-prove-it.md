# A whole backup could not mend late reports that 0.7 had stored twice

**Script:** `core4-full-backup-cannot-mend-resent`. **Found by** an independent test of the fixes to storage, run by a model.
One of the operator's tools found it too: `ops5-restore-refuses-whole-backup`.

**How it showed.** Every replica lost a job's late reports, one batch of which had been resent under 0.7. The backup had them all, yet the 410 stayed.

**Cause.** The proof of [1230](1230-a-whole-copy-hid-a-loss.md) needs the lost chain's tag. Earlier releases added each repeat to it, and a backup has no repeats.

**Fix.** If a copy's rows do not give the digest that its replica listed, the backup's header keeps that digest. A restore mends a hole, or a whole chain, with that tag.
Earlier releases ignore it.

That was not enough: on real processes, the backup that 0.7 takes before an upgrade still left the 410. So once every node is upgraded, each reducer also rewrites the chains
whose rows do not give their tags. That covers 0.5 too, which hashed only the shards.

**Cost.** A backup hashes each job's late reports. A reducer reads its late reports once after each start, in about 2% of its time. A rewritten chain takes its space twice until it expires.

**Limits.** If every replica is damaged before that rewrite, a backup of 0.7 cannot mend them. A lost repeat and a lost report that the backup lacks then leave the same files, but for a hash of bytes that are gone.
And if two replicas have unnoticed damage to one such chain when the third rewrites it, the job gets 410. A restore into a new cluster gives what the backup has.

**Tests:** `test_a_whole_backup_mends_late_reports_that_were_stored_with_repeats` and the next, in `tests/reducer/test_late_proofs.py`.
