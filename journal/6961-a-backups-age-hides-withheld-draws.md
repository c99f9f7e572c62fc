# A backup's age hides withheld draws

**Found by** an independent test of [6107](6107-a-series-kept-a-deposed-leaders-scores.md), run by a model. The script is `backup-age-hides-withheld-draws`.

**How it showed.** Just after 80 scores were saved, a firewall cut the reducers' ports, and left the supervisors' and the ledger's open. After 48 s the backup was said to be 11 s old, with no problem. A restore had none of the scores, and exited with 0.

**The cause.** Withheld draws set only `has_waiting`. `Shipper.save` then vouches for the last round, and sets `_caught_up_at` although this one lacked them too.

**The fix.** Such a round leaves the time at which the backup was last whole as it was.

**The test** is `test_a_backup_is_not_whole_as_of_a_round_that_lacked_a_jobs_draws` in `tests/backup/test_retiring.py`.

0.16 did not have it.
