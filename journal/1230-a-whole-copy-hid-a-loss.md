# A whole copy, or an older backup, hid the loss of a late report

**Found by** the work on [930](930-late-reports-lost-whole.md), and left open in [938](938-open-bugs-of-late-reports.md). The case of the backup was a suspicion, and repeated in the seeded simulation's reducers.

**How it showed.** Both holders of a late report lost it at once, and the third replica had only the job's others. A `from_job` went on without it. So it did after
every replica had lost a job's late reports, and a backup with only some was restored.

**Cause.** Any whole copy mended a broken chain.

**Fix.** A broken chain takes rows in, and stays broken. The tag that it had at the hole is the sum of the lost rows' hashes. If the rows up to some stamp, or the copy as a whole, give that sum,
they are back. Otherwise only a quorum of whole replicas mends it, and the node is unhealthy until it has asked one. With too few, the answer is 410. A restore then names the job, and exits with 1.

**Cost.** The proof is sound, and not complete: it fails for a replica that had missed an earlier report, or had stored repeats under 0.7 that the copy lacks. If that holds for both of two damaged disks,
the job gets 410 though the third may have everything. The same can keep a full backup from mending three, though seldom since [1242](1242-a-whole-backup-could-not-prove-it.md). A loss that is known only from a backup's list has no tag, so any other backup mends it. Fixed in [1341](1341-a-loss-from-a-backups-list.md).

**Dropped:** each row's hash in the witness. It would complete the proof for new data only, for a second file and 8 bytes a row.

**Tests:** `tests/reducer/test_late_proofs.py`.
