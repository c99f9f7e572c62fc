# A report larger than a batch vanished

**Found by** an independent test of the SDK, run by a model: `sdk-large-report-dropped`.

**How it showed.** A report with over 512 KiB of draws left both the reporter and its spool, and `close` raised a `TypeError`.

**Cause.** A batch held the whole number of records that fit in 1 MB, which was 0. A parent cut its children's batches in the same way.

**Fix.** `records_per_batch` is at least 1, and both use it.

**Test:** `tests/client/test_all_accounted.py`.
