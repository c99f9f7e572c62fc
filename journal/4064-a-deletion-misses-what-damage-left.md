# A deletion misses what damage has left

Found by an independent test of deletion with planted markers, run by a model: `marks-damaged-segment-keeps-deleted-uris`. **It is open.**

**How it showed.** A node lost 128 KiB of its growing archive segment, which is more than parity mends. It refilled and was healthy. Jobs were deleted later, and some of their `uri`s stayed in that file and its parity.

**Cause, as read.** A scan skips a record whose header is lost. No row then covers the rest of it, and a deletion zeroes only rows.

**Not tried.** The gaps between rows could be zeroed once the refill has ended. Before that, they may be all that is left of a record.

**Test.** `tests/known_issues/test_calls.py`.
