# A rival for a closed job was not listed if the job's reports were slow to read

**Found by** a model's reading of [1246](1246-rivals-for-many-closed-jobs.md), which left it open.

**How it showed.** With reads of 0.6 s on every disk, a report that differed from the counted one got 200, and was not in `conflicting`.

**Cause.** After half a second, a replica gave up the read for a frame's first job, and kept the rows without comparing them. Otherwise no try would have settled any.

**Fix** (`reducer/rivals.py`). It has the rows sent again, as for the frame's other jobs. The read goes on, and what it gives is kept for 3.8 s, so a later try finds it.

**Cost.** If a quorum's reads take over about 2 s, the sender gets 503 and must repeat the call. That holds for a plain resend too.

**Test:** `test_a_rival_is_said_to_conflict_though_every_disk_reads_slowly` in `tests/reducer/test_late_reports.py`, whose four cases failed before.
