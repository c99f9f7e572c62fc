# A pool left saved reports in its named spool

**Found by** an independent test of the SDK, run by a model: `sdk-pool-leaves-saved-reports`.

**How it showed.** After a run that saved everything, the folder still had reports, which counted in the next cluster's job of that id.

**Cause.** The parent saved an ended child's reports from the default spool, and nothing cleared the child's files in the named one.

**Fix.** Those files are named after their author, which the child's log records. Once the log has nothing unanswered, the parent takes the files over as the next reporter would, and `flush` waits for that. The cost is that their reports are sent twice.

**Not chosen.** Deleting the files outright. They may hold what the log lacks, as after a full disk, and refused reports must stay.

**Test:** `tests/client/test_all_accounted.py`.
