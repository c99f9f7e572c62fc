# An abandoned history's ban could use up a later ban's id

**Found** by a model that read the code. It was not seen on a real cluster, since the backup must be made in the moment between a ban and its redo.

**Cause.** The redo for a ban is named for the job's generation, so that all replicas ask for the same one. A restore asked a cluster that had decided other redos for those that were waiting in the series. One could be decided in an earlier generation than it named, and a ban in that later generation then passed for a repeat.

**Fix.** Such a restore leaves out the service's own requests. The replicas and the scheduler ask again for any that they need.

**Not a bug.** Two histories' bans of different workers get the same mark in a series if they void exactly the same rows. Their generations then mean the same, and each ban is enforced from the rulings.

**Test.** `tests/backup/test_asked_again.py`.
