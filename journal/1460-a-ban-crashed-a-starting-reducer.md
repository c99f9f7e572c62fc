# A ban crashed a reducer that was starting

**Found by** an independent test of the core, run by a model: `record3-ban-crashes-starting-reducer`.

**How it showed.** All nodes restarted while an operator repeated a ban, and a reducer died with an `IndexError`. Its supervisor started it again.

**Cause.** It applied the ban to the jobs of its log before it had a map. The same early step asked for the needless redo of [1457](1457-the-services-redo-undid-a-close.md).

**Fix.** Only a voter asks for a verdict's redo. No result rests on the others: a ban counts only voters, and whoever closes a job applies the rulings first.

**Test:** `test_a_replica_that_does_not_vote_asks_for_no_redo` in `tests/reducer/test_verdicts.py`.
