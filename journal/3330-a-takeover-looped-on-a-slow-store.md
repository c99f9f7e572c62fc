# A takeover never ended on a slow store

Found by an independent test of backups, run by a model, with `backup-slow-store-takeover-loops`.

**How it showed.** After one restart of the writer's node, a job that had been final for 100 s was not in the backup.

**Cause.** A new writer sent every open job again, and its keeper ended it for being silent. The next began from nothing.

**Fix.** A new writer saves closed jobs first, then reads the packs and sends only what they lack. It tells its keeper of each call to the store, and an upload gets time by its size, up to 120 s more. A writer whose store hangs in a large upload is therefore replaced later.

**Test.** `tests/backup/test_writers.py`, `test_writers_go_on_from_each_others_packs_and_save_a_lost_one_again` and `test_a_writer_that_is_sending_is_not_ended`.
