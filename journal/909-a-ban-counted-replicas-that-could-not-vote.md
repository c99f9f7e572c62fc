# A ban counted replicas that could not vote

**Found by** adding a ban to the model. It was not seen on a cluster.

**How it showed.** A job closed with a banned worker's report after `ban` had returned, in three ways. A replica with a wiped disk confirmed the ban, not knowing of the seal that it had
promised. A replica confirmed for a slot that had moved. Or a slot's newcomer had not heard of a ban that rested on its leaver.

**Fix.** From format 5, a reducer answers with the partitions in which it votes, as of the caller's map, and each needs a quorum of those. Donors send their rulings.

**Cost.** `ban` and `clear` give 503 while any partition lacks a quorum of voters. The ruling is stored by then.

**Test.** `tests/reducer/test_bans_across_epochs.py`, and the model's `ban_is_obeyed`. The checker's `last_ruling_stands` holds the final listing of workers to the last `ban` or `clear`.
