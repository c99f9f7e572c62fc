# A paused writer's news were dropped

Found by an independent test of backups, run by a model, with `backup-paused-writer-drops-notes`.

**How it showed.** After the writer's node had paused, the series lacked confirmed failures and extensions, at a normal age.

**Cause.** A replica's notes were ordered by the start of the round that fetched them. The writer also went on counting a dropped piece as saved.

**Fix.** A writer drops notes only if it had read them before it asked for newer ones, and only if those have forgotten no redo, failed shard, extension or cancellation. It saves again any piece that has left the series.

**Test.** `tests/backup/test_writers.py`, `test_a_paused_writers_news_outlast_what_has_a_later_time` and `test_a_replica_on_an_old_disk_does_not_replace_what_it_has_forgotten`.
