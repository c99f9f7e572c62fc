# A backup keeps the scores that a new leader dropped

Found by an independent test of [the fix in 6101](6101-what-a-new-leader-did-not-read.md), run by a model. It was fixed: a backup takes only the rows that a quorum holds.
The scripts are `frows-restore-revives-dropped-draws` and `frows-restore-changes-a-healthy-job`.

**How it showed.** A cluster had a continuous backup, and its leader's node was cut off while draws ended. The others reran those draws, and the cut healed with no change to the listing.
A restore then replaced 156 to 280 of 1,200 saved scores with quick first draws, in an empty cluster and in the healthy one alike. One result was 0.645 [0.579, 0.723] for a truth of 0.5.

**The cause,** only read. A `Change` has no `adopted`, so a series stores any one replica's rows. A restore lets the first score of a draw win, and `give_draws` writes it into a job that is open.
