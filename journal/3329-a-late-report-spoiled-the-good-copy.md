# One late report spoiled the series' good copy

Found by an independent test of backups, run by a model, with `backup-late-report-spoils-good-copy`.

**How it showed.** Once every replica had lost a job's late reports, one more made them impossible to restore.

**Cause.** The series saved the broken chain's digest as lacking, but not its readable rows. So no copy could ever give that digest.

**Fix.** A backup asks for what is left of a broken chain, and saves those rows with the digest of the hole. Merged with the earlier copy, they prove it. The new call belongs to format 11.

**Test.** `tests/backup/test_writers.py`, `test_a_late_report_after_a_loss_on_every_replica_does_not_spoil_the_good_copy`.
