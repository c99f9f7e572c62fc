# A job that closed on an old disk erased its reports from the series

**Found** by an independent test of the operator's tools, run by a model: `ops-series-erases-forgotten-reports`.

**How it showed.** After `accept-loss`, a job met its first deadline with 10 of its 39 saved reports. The writer then dropped the other 29, and `restore` exited with 0.

**Cause.** A job's pieces went once the series had any result of it.

**Fix.** When the map shows a newly accepted loss, the writer marks every job that has pieces as *kept*. Those stay until their reports expire, or the job is deleted.
`restore` adds the rows that the result neither counts nor has made void as late reports, in the same cluster or a new one (`closed_early.py`). For a job with a task it first adds a late failure of each shard that may have been running, as in [4107](4107-a-top-up-hid-reruns.md).
It exits with 1 if the result lacks a redo that the series has.

**Not chosen.** Comparing every result with its pieces: that would read each long job twice, and rows that were outranked or never confirmed would look lost.

**What failed.** The first late failures had no source, and every replica logged them and then crashed at each start. The new call now checks that before it logs.

An independent test of this fix, run by a model, then found three faults in it.

- A team's failures did not come back with its reruns (`again-ledger-closed-early-drops-failures`). They now do, as late failures.
- A shard that the result had only in part was not marked (`again-ledger-closed-early-hides-reruns`). Only whole ones are left out now.
- What was left of long closed jobs was kept too, and seemed to lack a redo (`again-ledger-whole-job-called-short`). A job whose result was saved before the last round is not marked.

**Cost.** A closed job's pieces stay for one more round.

**Tests.** `tests/backup/test_old_disk.py`, and one in `test_writers.py`.
