# Late reports that vanished from every replica were taken for none

**Found by** the work on [552](552-late-reports-never-mended.md).

**How it showed.** With `archive/late/` deleted or rolled back on all three replicas, a `from_job` went on without the late reports.

**Cause.** All that named a lost record was in the same folder.

**Fix.** Each segment's rows are also kept in `archive/results/`, synced, for as long as the segment. That folder cannot go unnoticed, since the log counts its
results. Lost records then stay in the index as holes, as they did for a lost file. A hole whose rows the log replays is seen by its tag to be filled, so a loss that the logs
cover still costs nothing. Data of an earlier release gets its witness at the first start, and that release ignores the files.

**Cost:** one more sync each time late reports are archived, and 40 bytes a record.

**Dropped:** a folder of its own for the witness, which could be lost as silently.

**Tests:** `tests/reducer/test_late_reports.py`.
