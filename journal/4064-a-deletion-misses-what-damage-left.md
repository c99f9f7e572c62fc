# A deletion missed what damage had left

Found by an independent test of deletion with planted markers, run by a model: `marks-damaged-segment-keeps-deleted-uris`.

**How it showed.** A node lost 128 KiB of its growing archive segment, which is more than parity mends. It refilled and was healthy. Jobs were deleted later, and some of their `uri`s stayed in that file and its parity.

**Cause.** A scan skips a record whose header is lost. No row then covers the rest of it, and a deletion zeroed only rows.

**Fix.** Nothing says whose such bytes were, so the next deletion of any job zeroes them all, with their parity. That costs nothing that the node could still mend: it has stored the segment's table by then, and reads only rows.
Even so, parity tries once more first. A record whose header is sound again stays until its own job is deleted, and a page that the disk cannot read is left for the next start.

An independent test of this fix, run by a model, cut a segment back to the end of a record, which leaves no such bytes. Its parity still had the lost records (`again-calls-parity-keeps-cut-records`). A start now cuts the parity with the segment.

**Not chosen.** Waiting for the refill. It brings nothing back into those bytes, and a folder that was moved aside never gets one.

**Tests.** All but the first in `tests/storage/test_erasing.py`.
