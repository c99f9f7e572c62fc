# A ledger that went back overwrote its backup

Found by an independent test of backups, run by a model, with `backup-older-ledger-overwrites-series`. A second such test showed with `again-backups-older-ledger-erases-quota` that the first fix missed quotas, which now carry the time of their last change.

**How it showed.** After `recover` on an old disk, the next round dropped a revocation, an unshare, a ban, a label and a limit from the series.

**Cause.** The shipper replaced the saved keys with whatever the ledger had.

**Fix.** It runs a restore of the saved keys on a copy of the ledger's in memory, and saves the outcome. A restore also brings back a rotation or a quota that the ledger has forgotten. Starting a new series would need a sure sign that the ledger went back, and its revision is none, since that catches up again.

**Test.** `tests/backup/test_ledger_copy.py`, `test_a_ledger_that_goes_back_takes_nothing_out_of_the_series_and_damage_is_mended`.
