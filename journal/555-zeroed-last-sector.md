# A zeroed last sector passed for a torn write

**Script:** `known-K2-zeroed-last-sector`. **Found by** an independent test of the known issues, run by a model.

**How it showed.** A reducer restarted on such a log, trusted it, and copied from the one replica that had never had the reports.

**Cause.** Nothing in the log tells a lost last block from one that was never confirmed.

**Fix.** After each block is durable, and before it is confirmed, its end goes into `wal/end`, with no sync. A log that ends before that is damaged.
The note is exact while the machine stays up, and only then does a disk vouch for itself. If the note cannot be read, the disk counts as unsure.

**Cost:** one write to the page cache for each block.

**Dropped:** distrusting the disk after every restart of a reducer, which would make it wait for any node that is down.

**Test:** `tests/storage/test_last_copies.py`.
