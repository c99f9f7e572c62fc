# A replay dropped the last copy of a job's reports

**Script:** `known-K1-replay-drops-last-copy`. **Found by** an independent test of the known issues, run by a model.

**How it showed.** With one flipped bit in a result, and another in a sibling's reports, `/reports` was 410 though a log had them.

**Cause.** A replay skipped a job whose archived result was unreadable, and took an entry in the index for readable reports.

**Fix.** It skips a job only if the archive's reports pass their checksum. If the result is unreadable, the log's reports are set aside and keep their
segments, until the mended result says which were counted.

**Test:** `tests/storage/test_last_copies.py`.
