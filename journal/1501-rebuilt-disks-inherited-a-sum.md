# A whole backup could not mend differing copies on rebuilt disks

**Found by** an independent test of the operator's tools, run by a model, and left open in [1247](1247-backups-restored-in-turn.md).

**How it showed.** Replicas had lost differing copies of a job's late reports, and were rebuilt. A backup with all of them left the 410.

**Cause.** A chain that lacks several copies has one tag for all, which no rows give. A rebuilt replica inherited only that.

**Fix.** The donor also sends each loss's own tag, in a field that earlier releases ignore.

**No fix is possible for the other case** of [1242](1242-a-whole-backup-could-not-prove-it.md): a release before 0.8 took the backup, and every replica lost the chain before it was rewritten.
In one history the lost record repeats a report of the backup. In the other it has a new report. The backups are equal, and the disks differ only in a sum of hashes, which covers the lost row's
stamp in nanoseconds. That stamp is stored nowhere else, so nothing can check the sum. Going on would be a wrong answer in the second history, so both get 410.

**Test:** `test_a_whole_backup_mends_a_listed_loss_of_differing_copies_on_rebuilt_disks`, in `tests/reducer/test_restoring_in_turn.py`.
