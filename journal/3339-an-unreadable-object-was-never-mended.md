# An unreadable object was never saved again

Found by an independent test of the operator's tools, run by a model, with `operator-unreadable-object-never-saved-again`.

**How it showed.** One sector that gave EIO made the scrub fail and start again for ever, and ended a restore at that object.

**Cause.** Any error in reading an object counted as an outage of the store.

**Fix.** A folder's unreadable blocks read as zeros, which fail a checksum. An object that any store fails to give, while it gives another, counts as not found. So a restore goes on and names it, and the scrub saves its jobs again. A damaged part no longer vouches for any result, so all of them are saved before an operator deletes it.

**Test.** `tests/backup/test_absent_objects.py`.
