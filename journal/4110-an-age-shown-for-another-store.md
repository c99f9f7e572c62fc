# A node showed the old store's age for the new one

**Found** by an independent test of the operator's tools, run by a model: `ops-moved-store-shows-old-age`.

**How it showed.** The backup's `to` was changed, and a node that was not the writer was restarted. It said that the new store was seconds old, though that was empty.

**Cause.** It joined its own `to` to the series and the age that it had heard from the writer.

**Fix.** The store is passed on with the age. A node that takes the turn with another store shows no age until it has caught up there.

**Test.** `tests/backup/test_moved_store.py`.
