# Two writers filled the store

Found by an independent test of backups, run by a model, with `backup-two-writers-fill-store`.

**How it showed.** While a node was cut off, the series gained a copy of every open job in each round.

**Cause.** A writer started afresh whenever a pack that it knew was gone, though the other had only rewritten it.

**Fix.** It reads the other's packs, and saves a job again only if one of its pieces is in none. A writer that reaches no quorum rewrites nothing, and leaves another's recent round alone.

**Test.** `tests/backup/test_writers.py`, `test_writers_go_on_from_each_others_packs_and_save_a_lost_one_again` and `test_a_cut_off_writer_leaves_anothers_recent_round_alone`.
